# A write of very many index entries may never commit (partly open)

**Found by** a model-run test of indexes and rights.

**Showed as** an update of 560,000 entries, within the limits, that ran 45 to 60 times until its deadline of 45 s. Other writes waited up to 4.2 s.

**Cause.** An attempt stalls event loops for 1 to 4.7 s, and the longest failure timeout is 0.5 s. So it causes the elections that abort it, as
[on starved cores](large-commit-on-starved-cores.md). In a profile of all servers, 26% of the CPU time derived entries at the front end, 27% collected garbage, and
18% copied `Prepare`s. No step was quadratic.

Five servers on four cores of a busy machine:

| changed entries | objects | result |
|--:|--:|---|
| 100,000 | 1 | 1 and 2 runs, 0.5 s |
| 200,000 | 1 | 4, 7, 8 and 14 runs, 2.3 to 5.9 s |
| 200,000 and 220,000 | 2,000 | 15 runs each, 8.5 and 8.8 s |
| 280,000 | 1 | 7, 8 and 12 runs, 4.8 to 7.7 s; once no commit in 45 s |
| 300,000 | 1 | 3 runs, 2.3 s |
| 440,000 | 2,000 | no commit in 25 s |
| 560,000 | 1 | no commit, in three runs of 25 to 45 s |

**Fix.** A transaction with over 200,000 entries gets `ErrTooLarge`, with that limit, once ten of its attempts have failed. Imports and expiry halve such a batch.
The deletion of one object, a restore and a standby are exempt, because they cannot split an object.

**Failed attempt (95e4446d): a fixed limit of 200,000,** which also kept objects from growing past it. It refused in 0.3 s. But a model-run test upgraded a server with an array of 105,000 elements
under two indexes. A change of its status had committed in 1.3 s, and was now refused for good, as was the import of the cluster's own export. What commits depends on the machines, so no
count separates the two. A limit of 300,000 was no better: 280,000 entries once missed the deadline.

**Cost.** The refusal comes only after ten attempts, 6.2 s in one run, which stall other writes meanwhile. A transaction of that size that would have committed in a later attempt, or that meets a long failover, is now refused.

**The refusal came too late.** On a busy machine, 560,000 entries ran 77 times in 45 s without one. The derivation outlasted the client's failure timeout, so
even an attempt that the server refused lost its connection. From the eleventh attempt on, the front end now counts an object's changed entries before it builds them, and stops at the first index or object
past the limit. The count compares the sorted elements: their mere number would refuse a small change of a large array. So the same transactions are refused.

| | before | after |
|---|---|---|
| CPU time and allocations of that refusal, one run | 773 ms, 406 MB | 167 ms, 27 MB |
| attempts of the two updates, five servers on two busy cores, three alternating runs | 6 and 48 without an end; 12 and 11; 11 and 3 | 8 and 11; 11 and 11; 11 and 2 |
| derivation of one changed field | 1.26, 1.33, 1.42 µs | 1.41, 1.48, 1.28 µs |

A late attempt within the limit projects its objects twice. On a machine that is several times slower, the count can outlast that timeout too.

**Not done:** to spread the derivation, the vote and its application over several ticks. That needs resumable steps in the front end, the leader and the replicas, but is the only cure
for slow processors. Where the simulator charges 16 ms per KiB sent, 4,000 entries still cause 300 elections and miss the deadline.

**Tests.** `TestCommitOfManyEntriesHasLimitedRetries`. `TestWriteOfManyIndexEntriesCommitsOrIsRefused` has the slow processors, and is still expected to fail.
