# Calls on an object that clients lock ran six times each

**Found** by the reader of the changed fault tests. `TestCallsOnAHotObject/frequent_updates` allows 6 runs per call, and failed with 8 of the seeds 1 to 20.

**Cause.** A batch of calls takes no advisory lock. While clients update the same object, one of them nearly always holds that lock, and the leader refuses the
batch with `NeedsLock`. The worker sent a second batch all the same. Each attempt cost further runs: the read of the object was deferred, was stale at the
run's end, or belonged to the next batch, which the refusal cancelled. With seed 1, 500 calls had 337 refused runs, 285 cancelled, 714 deferred reads and 548 stale runs.
The seeds with 1.9 runs were those whose worker has no cache, so that its calls read prepared values and never form batches.

**Fix.** A call falls back to an ordinary transaction after the first refusal that asks for a lock, as a client's update does. The seeds 1 to 12 now take 4.0 to 4.6 runs,
instead of 5.8 to 6.3. With rare updates nothing changes: 1.2 to 1.3 runs. The rest is the design's cost; no guarantee bounds the number of runs.

**What failed.** Falling back early only after a call had waited for another fallback changed nothing. Fewer stale runs, or no deferred read of a stale object, each saved less than one run.

**Test.** The same test with the same limits, on eight seeds instead of one. Two of them failed before.
