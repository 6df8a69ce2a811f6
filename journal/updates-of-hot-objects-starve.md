# An update of a hot object starved without a fault

A model-run test found it.

## How it showed

1. An update writes a hot depot, and reads an object of the same leader that others overwrite without reading it. It never got its lock, and failed with `ErrOverloaded` near its deadline.
2. An update or a call reads a hot object, and has an `Add` that violates its bound, or an `AddRef` on an absent object. It ran 60 to 100 times, and often ended with a timeout instead of `ErrBound` or `ErrNotFound`.
3. If 5% of a hot object's updates violated a bound, its rate fell to a seventh.

## 1. Blind writes

A lock request waited while any `Prepare` was queued on any of its objects. Objects that it only reads are not locked before two conflicts, so new blind writes kept joining that queue.
On an object that its lock does not cover, it now waits only for the writers that arrived before it. It then runs, conflicts, and has its reads locked.

## 2. Refusals

A refusal is final only if the run's reads are current. The `Prepare` ended the lock, and the validation came one round trip later, when the next batch had changed them.

After such a refusal a transaction now runs alone, and its commits state `keeps_advisory_lock`. The front end ends the lock with the response, unless that is another such refusal; then the validation does.
This replaces `checks_uniqueness_first`, which read unique entries before the `Prepare` and helped only that kind of refusal. An old server ignores the field, and behaves as before.

| option | result |
|---|---|
| Keep the lock in every commit that has an add | Not tried: each handover would wait for replication. |
| Let the coordinator wait for the other votes, which validate the reads | Not tried: of two refusals, only the earlier is known to agree with all reads. |
| Extend the kept lease as for a read, fourfold | A call's lease is so short that it expired before the validation. It is now 250 ms. |
| Confirm speculative reads before the commit, to save a second attempt | That validation names no lock, and so used up the lease. Undone. |

Two more causes appeared in the traces. The Go client forgot the granting connection at the first commit or validation, so the next went to a server that did not know the lock. And a refused batch
validated its speculative reads and tried again without its lock. That counted as a conflict, so the same members formed six more batches. It now fails at once.

## 3. One violation failed a whole batch

Its members then ran alone. For a second after a bound has refused a batch, the client's batches now read that counter, and a member that violates a bound fails within the batch.
Their locks cover the counter, because other clients' adds would make the read stale.

Commits a second of 32 workers in two clients, on five servers that share four cores, with 1 ms of latency. Each update rewrites the depot and adds to a counter.

| violations | two more workers only add | before | with 2 | with the read | and with its lock |
|--:|---|--:|--:|--:|--:|
| 0% | no | 2,029, 1,966 | 1,839, 1,983 | 2,247 | 1,884 |
| 5% | no | 283, 293 | 266, 320 | 1,217 | 1,176 |
| 50% | no | 92, 92 | 58, 58 | 535 | 512 |
| 5% | yes | 303 | 215 | 236 | 393 |
| 50% | yes | 85 | 50 | 66 | 131 |

Checking every counter of that name was rejected: one refusal a second would then cost each member a read under the lock. So violations that each concern another object still make members run alone, after one more batch.

## Cost

A kept lock holds its object for a commit and a validation, and for up to 250 ms if its client stalls. Other commits do no more work. `qgraph bench regional` on four cores of a busy machine made
5,201, 4,941 and 5,914 reassignments a second before fix 2, and 4,452, 4,566 and 5,514 with it. Later builds, which all have it, made 4,838 to 6,317.

Python's updates take no lock, and HTTP requests use the Go client.

## Tests

1. `TestUpdateOfAHotObjectDoesNotStarveBehindBlindWrites`
2. `TestUpdateThatReadsAHotObjectGetsItsBoundViolation` and the others in `hot_refusal_test.go`, as updates and as calls
3. `TestBoundViolationsFailWithinTheirBatches`

TypeScript's `batches.test.ts` has 2 and 3.
