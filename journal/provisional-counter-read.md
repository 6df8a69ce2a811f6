# The model reported a correct counter read as stale

**Found by** the simulator's seed 35546, at ac969c7.

**Showed as** "a stale read passed validation" for an update that committed nothing. It had read 0 from a counter, to which a later transaction added.

**Cause.** The model was wrong. In the trace the update is a member of a batch, whose commit at 3.627 s deletes the object and writes the value 268 with `clear_counters`.
The update read both that value and the cleared counter from the batch. The add was ordered at 3.601 s, before the batch, and the update returned at 3.7045 s,
after the batch had committed at 3.7043 s. So its result is the state after the batch, at an instant within the call. The model excused only bodies that came from a batch.

**Fix.** If an update has read the unique value of a later commit, the counters that this commit cleared on the same object are excused too.
The replay must still explain every result, and views get no excuse.

**Review.** A second reader found that this also excused a counter read that had returned before the later commit began. That read came from the store, so an add
made it stale (S7), although its value was right again after the clearing. The excuse now requires that the commit had begun (`TestCheckRejectsACounterReadThatPrecedesTheBatch`).
A read from the store while the batch is open still looks like one from the batch. Neither version could excuse a result that no serial order explains.

**Test.** `TestCheckJudgesCounterReadsOfAnUncommittedBatch` in `internal/testing/model`, which also has two such reads that must still fail.
