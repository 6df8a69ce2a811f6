# A write of very many index entries never committed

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

**Fix.** A transaction may change 200,000 entries. A larger one gets `ErrTooLarge` with that limit, in 0.3 to 0.4 s. Imports and expiry halve such a batch. Every object stays usable:

- A write cannot make an object grow past 200,000 entries, so it can be created and deleted in one transaction.
- An object can have more from an earlier release, or from a new index. It may be changed without growing, and be deleted alone.
- A restore and a standby are exempt, because they cannot split an object.

**Wrong guess:** a limit of 300,000, which would have refused only what had never committed. In the next run, 280,000 entries missed the deadline.

**Cost.** Transactions of 200,000 to about 300,000 entries used to commit in most runs, and must now be split. An object with more can no longer be imported under its indexes.

**Not done:** to spread the derivation, the vote and its application over several ticks. That needs resumable steps in the front end, the leader and the replicas, but is the only cure
for slow processors. Where the simulator charges 16 ms per KiB sent, 4,000 entries still cause 300 elections and miss the deadline.

**Tests.** `TestCommitChangesALimitedNumberOfEntries`. `TestWriteOfManyIndexEntriesCommitsOrIsRefused` has the slow processors, and is still expected to fail.
