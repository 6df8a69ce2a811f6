# The path of a request through the front end

## Problem

A commit cost 151 allocations. Its request was decoded onto the heap, checked, encoded for the server itself, cloned, and decoded
again. A read's answer took the same way back, through a closure, a call group and a list of calls, each freshly allocated. The
estimate was that one flat encoding and reused memory would save 60 to 80 us of 267.

All figures are from a virtual machine that eight other jobs shared, unless they name the sandbox. Its speed drifted by up to a
half, so counts and shares of a profile are more reliable than times. The load is `regional --groups --hot-uniform` on five servers.

**The result: the allocations went, but the time did not.** This path was about a fifth of a server's CPU before, and is
a fifth now. That is 45 us on the shared machine, and about 16 us in the in-process benchmark, against a budget of 15.

## The form of a request

A frame with the shape of a reassignment (four reads, three writes of 500 bytes, one add), read in ten passes as the checks, the
rights, the plan, the leader and the log do. Two runs each:

| form | us | allocations |
|---|--:|--:|
| Decoded onto the heap | 2.9, 2.9 | 23 |
| **Decoded once into reused structs** | 1.6, 1.6 | 0 |
| Views on the received bytes, parsed in each pass | 2.0, 2.7 | 0 |

Views would also have needed a second parser, whose meaning must equal the library's for repeated and merged fields. With
`wire.Arena` the generated code still does all decoding. The arena counts the fields first, and only gives each list a capacity, so
a wrong count costs an allocation and never changes a value. Seeded tests compare it with the protobuf library.

Structs are reused, but a request's bytes are not. Locks, votes, samples and watches keep keys, and each would have needed a
copy and an audit. One copy of each frame into an 8 KiB chunk costs 0.3% of the CPU. A client's bytes are therefore copied twice before the log, not once.

Each request has its own arena. With one per frame, a request that waits would hold the structs of all its neighbours. An arena keeps at
most 8 KiB per kind of struct, because a pool otherwise grows every arena to the size of the largest request.

## A local leader

| a `Prepare` for this server | us | allocations |
|---|--:|--:|
| Encoded and decoded | 3.4 | 18 |
| **Structs copied into the executor's inbox** | 0.24 | 0 |

A direct call is impossible while the executors are forked, and it would lose the prefetching of 32 inputs at a time. The inbox is
the one path for both cases. Replies stay encoded: a read's items have to be copied out of the cache anyway, and a vote's reply has about 40 bytes.

A commit on one shard still has a coordinator row, from a free list. The row has the timeouts, and the `Revoke` after a failover. Its
creation and its reply are about 1% of the CPU, and a path without it would repeat that logic.

## Reuse of operations, rows and batches

| f5cdc91 against its parent | before | after |
|---|--:|--:|
| Allocations per commit, in process, one shard | 78.5 | 20.5 |
| The same, four shards | 190 | 115 |
| Allocated bytes, one shard | 20.9 KB | 12.2 KB |
| Server CPU in the sandbox, 512 in flight, us | 176, 150, 152 | 187, 157, 129 |
| Commits per second in those runs | 30,055, 33,552, 33,647 | 29,297, 32,125, 38,991 |

The time did not change beyond the noise. We had guessed that allocation and encoding were the cost. The profile of real servers is flat instead: no function
of this path exceeds 0.5%, and the same code runs about three times as fast in process. A loop iteration handles about one commit between system calls, so
the likely cause is that code and data are cold each time, whether they are fresh or reused. This machine has no hardware counters to confirm that.

What the reuse does buy is fewer collections, which the slowest transactions overlapped.

## Checks

Checking an object's references was the largest single item. A short ASCII reference is now recognized in one pass over its words, and a
small part finds repeated keys by comparing instead of hashing. All checks fell from 2.7% of the profile to 1.2%.

## Fewer messages

**A first read without hints.** It sent each key to its directory, and followed each redirect by itself: five calls for two trucks and their
depot. On the large fleet that made 1.4 redirects and 17 messages per commit for as long as the clients' hints were cold. The server now
looks up the first key in its own directory, and guesses that shard for the others.

**A move.** Its read of the whole object ignored where the client had just found that, and started at the directory. The commit also went to the session
server, which was usually not that object's leader.

| per commit, one run each | messages | frames | redirects |
|---|--:|--:|--:|
| Cold hints at 8,000 txn/s, before | 15.2 | 8.63 | 1.12 |
| with the guess | 12.9 | 7.96 | 0.60 |
| 15,000 txn/s, before | 10.2 | 5.47 | |
| with the move's hint and route | 9.5 | 5.20 | |

A wrong guess costs one more round trip than before.

## What gained nothing

- **A pool of arenas for commits alone, and prefetching an arena before its reset.** The reset fell from 1.3% to 1.0%, and the prefetching took 0.4%.
- **A tighter loop for counting fields.** 2.18 us against 2.18 to 2.24 for a frame.
- **The program's text on huge pages,** by copying it and `mremap`. Servers with and without it ran in the same cluster, twice. They used 197 and 204 ticks of
  user time, and 186 and 177 of system time.
- **Comparing servers in a closed loop.** Each loop was busy all the time, with or without a change. A faster loop makes smaller batches.

## Not built

- **Hashing each key once.** All hashing on this path is about 0.3%, and a generated struct has no field for a hash.
- **Splicing a leader's encoded items into the response.** It would save about 1.5%. Subscriptions, locations, the rights to referents and the call worker need the
  items decoded, so it would be a second path.
- **Recognizing a read's response by its fields,** to spare the session a map (0.3%). A committed batch has items too, and deferring it by mistake would run it twice.
- **Forwarded commits in an arena.** They were 2% of the commits on 20 servers, because a busy client chooses the coordinator itself.
