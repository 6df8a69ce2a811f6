# The memory of concurrent large commits

**Problem.** 16 clients with commits of 8 MB took servers of 384 MiB to [679 MiB](replay-time.md#memory). Each server admitted its own commits by their estimated CPU time, but it is a replica of four other coordinators' too.

A heap profile had 291 MB live, for about 40 MB of undecided commits: 49 MB of frames, 50 of log entries, and 130 of copies, most of them for a checkpoint.

## Options

| option | verdict |
|---|---|
| A leader refuses a `Prepare` while its server holds too much | Not built. The commit's other votes are logged by then, and five commits that each hold a part would all abort. |
| A leader delays it | Not built. Those five would deadlock. |
| A budget in bytes at each coordinator | Built: a fifth of a 24th of `--memory`, and at least 4 MiB. It cannot go below one commit per server, which is about what the servers already ran. One, two and three clients gave peaks of 339, 376 and 381 MiB. |
| Servers take turns with commits above that share | Built. Each batch has the size of the sender's commit, and the time since which it has waited. The longest waiter starts once the running ones leave room. |

From the default `--memory` of 2 GiB, no commit exceeds the share, so servers never wait for each other. Turns have no acknowledgement, which would delay every such commit by a round trip. So servers that find room at the same time all start:
in `TestLargeCommitsInProgressAreBoundedInBytes`, 18 MB were once in progress with a budget of 14.7, against 60 MB without it.

A checkpoint now also drops each copy of the votes once it has encoded it. That was not measured apart.

**Wrong guess: that the rest was in Go's heap.** With the budget, a build with cgo still reached 395 MiB, while the runtime held its limit. Pebble's cache of 42 MiB took up to 90, because glibc kept freed blocks of 1 MB.
A fixed threshold for `mmap` lowered the peak from 405 and 395 to 384 MiB. Released binaries have no cgo.

## Result

Five servers of 384 MiB and their clients shared four cores of a busy machine, for 14 s. One run each, without cgo:

| | peak resident MiB | commits | other errors than `ErrOverloaded` |
|---|--:|--:|--:|
| 16 clients with 8 MB, before | 388 to 449 | 22 | 2 |
| ... after | 361 to 376 | 41 | 0 |
| 64 clients with 15 MB, before | 393 to 646 | 5 | 15 |
| ... after | 397 to 405 | 12 | 2 |

The last row was still 5% above the limit, because arriving frames had a budget of at least 128 MiB.

## Frames wait for memory

That floor let the largest frame pass, and a frame beyond the budget closed its connection. With 256 MiB, a heap profile had 150 to 181 MB of incomplete frames.

The budget is now 16 MiB at that size, and 240 MiB by default. A connection reserves each growth of its buffer first, and is not read while that fails. The one that met the limit first may exceed it, so incomplete frames cannot block each other.
Frames of up to 2 MiB have a second budget, so that slow uploads of the largest commits do not stop writes of one object. Reserving a frame's whole size from its header was not built: eight bytes would hold 96 MiB.
`TestIncompleteFramesShareOneBudget` expected the closed connection, and now expects the wait. [Slow senders](slow-clients-blocked-others.md#frames) got their own queue later.

64 clients with 15 MB, five servers and the clients on four cores of a busy machine, without cgo:

| `--memory` | highest peak before, MiB | after | commits before | after |
|---|--:|--:|--:|--:|
| 256 MiB | 370 | 337; 311; 298; 325 | 11 | 13; 17; 10; 19 |
| 384 MiB | 441 | 377 | 18 | 33 |
| 2 GiB | | 1,923 | | 85 |
| 256 MiB, over HTTP | | 406 | | 19 |
| 2 GiB, over HTTP | | 1,925 | | 135 |

**Cost.** A commit whose deadline passes while its frame waits has an unknown outcome, where it might have been refused: 13 and 26 at 256 MiB, against 9.

## Still open

At 256 MiB the peak is 1.16 to 1.32 times the limit, and 1.6 times over HTTP, where a request is also held as JSON and decoded. Five clients already reach 271 MiB.
`TestOversizedCommitsThatArriveTogetherTakeTurns` shows one cause: servers that find room at the same time all start. Letting each announce its turn for 30 ms first gained nothing on those cores (334 and 313 MiB), and was reverted.
