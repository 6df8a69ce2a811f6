# The TypeScript client's data path

**Problem.** A reassignment cost 590 to 710 us of CPU (`bench/reassignment.ts`, 64 in flight, Node.js 20). The profile had protobuf at 25%, the collector at 13%, the socket at 12%, decoding objects at 10% and
the cache at 8%. Much of that was the allocation of buffers: a `BinaryWriter` starts with 128 bytes and doubles, and each reference took two calls of a `TextDecoder`. The shipment also needed a request of its own.

## Changes

- An update asks for the [referents](short-path.md#selected-referents) that it usually follows, as in Go. Views do not.
- Contents and frames reuse one writer, and a string value is encoded straight into it.
- One call of a `TextDecoder` serves all references of an object if they are ASCII.
- The cache keeps a write's content without a copy, and hashes its key once.
- With 16 calls pending, Node.js sends a batch after the other readable sockets' events instead of after each message.
- Reads, writes and cached items are copies of an empty message instead of results of `create`.

## Result

Old and new ran at the same time on a busy machine, each against its own five servers. The changes were measured only together.

| client CPU | before | after |
|---|--:|--:|
| reassignment, 64 in flight, us | 638, 645, 592 | 470, 485, 399 |
| ... txn/s | 1,803, 1,842, 2,147 | 2,401, 2,473, 3,304 |
| reassignment, one caller, us (one run) | 2,416 | 1,997 |
| writing 1, 1,000 and a 1 MB object, ms (one run) | 1.3, 24.9, 25.0 | 1.3, 12.7, 9.7 |
| reading them, ms (one run) | 1.5, 15.8, 10.3 | 1.4, 12.1, 6.5 |

## What remains

Protobuf is still a quarter. `toBinary` accepts no writer, so each request grows a buffer of its own. Encoding a whole batch at once would share it, but would move the size limit and the encoder's errors from the
call to the flush. Generated encoders would replace a well-kept library by our own generator.
