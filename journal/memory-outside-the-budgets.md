# Calls, readers and a schema's check exceeded `--memory`

**Found by** model-run tests of 65449ab. A design review named the common cause: each part had a fixed limit or none. [Replays](replay-exceeded-the-memory-limit.md) and [large commits](large-commit-memory.md) have their own entries.

The shares outside the protocol are now in `server/memory_shares.go`, and the protocol's in `node.DefaultLimits`. They are separate bounds, not one pool: a call holds its request while it waits for its reads, so one pool could deadlock.
Their sum exceeds `--memory`, and several of these loads at once were not tried.

## Peaks

The highest `VmHWM` of any server, in MiB, on four cores of a busy machine. No run had a kernel limit, so socket buffers are not counted. The first column is 68fca399 with cgo; the others are one run each, without.

| trigger | before, of `--memory` | 256 MiB | after `SIGKILL` and a restart | 2 GiB | restart |
|---|--:|--:|--:|--:|--:|
| 1,400 calls wait after reading 1 MB | 1,859 of 512 | 187 | 151 | 304 | 172 |
| ... and the object changes every 3 s | | 196 | 152 | 786 | 167 |
| 1,400 calls queue for a hot object of 500 kB | 849 of 512 | 241 | 217 | 1,316 | 297 |
| A schema is checked on large objects that violate it | 448 of 256 | 224 | not run | 1,175 | not run |
| 120 clients read over slow links | 664 of 256 | 221 | 102 | 1,227 | 103 |
| 200 concurrent HTTP scans, also during the restart | 557 of 256, with 64 | 237 | 228 | 1,454 | 1,482 |

## Waiting calls

A call's budget counted only its argument. A call in `Wait` now keeps only keys and versions. One that waits for a lock, its batch or an instance keeps its contents while they fit in its function's share.
Otherwise it drops them, marks its reads as stale, and runs again. Only the keys can get it refused. A batch keeps at most 16 MiB of overwritten values.

- Charging the contents to the budget of calls was not built: they would get calls refused that fit today.
- **Wrong guess: that this was all.** It gave 289 MiB of 512, but 962 and 1,533 of 256. `LocateKey` copied the whole object to learn its shard, before the wait for an instance.
- One write wakes every waiter, so the refusal of a worker's wait carries no large copy.

`TestWaitingCallsKeepABoundedAmountOfContents` measures the heap: 54 MB without the fix. In the random simulations, half of the workers always drop their runs.

## Unsent results

Each client could have 8 MiB. The connections now report their backlogs to one account, and each client's limits shrink with what is free of half of it. The other half is for the first result of each client.
When that is full too, a client that has taken nothing for 10 s is disconnected. Deferring all large results then [blocked healthy clients](slow-clients-blocked-others.md), and was undone.

The first version counted a whole frame. One slow consumer of a 48 MiB transaction would then have deferred all large reads of a small server, so a connection counts at most 8 MiB.
`TestSlowReadersShareOneOutputBudget` had 164 MB waiting without the fix.

## HTTP and gRPC

The budget was a fixed 256 MiB, which with copies and JSON is about five times as much. A read's size is known only when it has arrived. So a call whose response does not fit ends its transaction, waits for four times what it had read, and starts again.
It holds nothing while it waits. One call at a time may exceed the limit, and small ones have a reserve. `TestConcurrentReadsWaitForTheirMemory` and `TestConcurrentRequestBodiesWaitForTheirMemory` check that.

- Waiting with the response in hand was not built: 200 callers would hold 200 MB.
- Keeping a quarter for the growth of admitted calls gained nothing (118, 123 and 149 scans against 150, 143 and 96).
- A request's body waits too, except under HTTP/2, where its unread bytes would stop the other streams of its connection. It is refused there, now from a 16th of `--memory` on.

## A schema's check

16 cursors each built the library's whole tree of errors. The values that are checked at once are now limited to a 512th of `--memory` (`TestCheckOfALargeValueWaitsForTheRunningOnes`). The check took 4 to 5 s instead of 44.
A single value's tree is still bounded only by the limit of a million steps.

## Cost

Three alternating runs with and without these changes, at a load average of 110 to 190 on 32 cores:

| | without | with |
|---|--:|--:|
| `bench regional` at 2,000 a second, server CPU per commit, µs | 673; 709; 683 | 784; 661; 583 |
| ... with `--call` | 905; 839; 891 | 986; 834; 930 |
| 1,400 calls on 500 kB with 2 GiB, seconds | 5.5; 5.9; 5.3 | 4.9; 5.1; 4.8 |
| ... peak MiB | 896; 1,002; 794 | 1,307; 1,325; 1,308 |
| 64 HTTP callers with 2 GiB, scans of 4 MB in the first 8 s | 209; 217; 218 | 146; 96; 194 |
| ... peak MiB | 1,727; 1,671; 1,829 | 1,232; 1,377; 1,456 |

A scan that waits reads its first MiB twice, and at the start of that load 49 were dropped after 3 MiB. With 256 MiB, one run had 306 scans in 16 s, against 190.

## A kernel limit

No run had a container's limit. `RLIMIT_DATA` at 1.2 times `--memory` was tried instead: the two cases of calls passed, the schema's case did not use the limit, and the other four failed or did not finish.
That limit counts mapped pages, including those that Go has returned to the kernel, so it shows nothing about resident memory.
