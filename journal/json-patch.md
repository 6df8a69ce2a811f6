# JSON Patch

**Problem.** Over HTTP, an edit of one member took a read, a version condition, a copy of the references and a retry loop. A trial with 32 Python threads on one object
needed 18.8 attempts per commit. `qgraph put` dropped the references of the value that it corrected.

## Where it runs

| option | for | against |
|---|---|---|
| The leader applies it, as it does `Add` | No read | A new log entry and cluster version. Indexes, schemas, deltas and the feed all need the whole value before the vote. JSON is parsed on the event loop. |
| **The gateway reads, patches and puts in one transaction** | Nothing changes in the protocol. Conflicting patches use the Go client's queue and batches. | One more round trip inside the cluster, and it needs the right to read. |

A `test` or an absent path reveals content, so the right to read is needed either way.

## Libraries

Both candidates give wrong answers, by their source:

| library | fault |
|---|---|
| `evanphx/json-patch` 5.9.11 | `test` compares numbers as text, so `500` differs from the `500.0` that Python writes. |
| `tailscale/hujson` (July 2026) | `test` compares doubles, so integers above 2^53 are equal to their neighbours, and never holds for `null`. `add` beyond an array's end appends. Copies have no size limit. |

Correcting either takes a second implementation of `test` and of pointers. `jsonedit` already had exact numbers and a splitter that keeps spellings, so the patch is built on those.
It splits only the containers that a path enters. One `replace` took 7.5 us on 10 members and 34 ms on 50,000 (950 KB), on a busy machine.

## In the client libraries

Go's `PatchJSON` uses the gateway's code, also inside a function. The TypeScript client has its own transaction engine, so it needs its own patch. One on the parsed values of `modifyJson`
would be half as long, but would round a long decimal that it moves or tests. So it splits text too. `TestPatchesAgree` compares the bytes and errors of both with HTTP's: 6,000 random patches agreed in its first run.

A patch that does not apply depends on the stored value, as an absent object does. So a function may handle that error and commit. A malformed patch is a refused write.

## From Python

One run on five local servers of a busy machine, at 3eaaee70: a patch took 2.2 ms, a read and a write 3.5 ms, and 9,999 patches in one commit 135 ms. With 32 threads on one object, patches committed 1,570 a second, and reads with writes 156.
