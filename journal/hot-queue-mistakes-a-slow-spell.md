# A hot object's queue mistakes a slow spell for an overload (open)

**Found by** `TestWorkersThatWaitHalfTheirTimeoutAreNotRefused`, after an unrelated change of the schedule. 200 workers update pairs of four objects, with a p99 of 600 ms and a timeout of 1 s.
One simulated round of 10 s in 60 has about 100 refusals, with or without that change. With 230 workers, 2 rounds of 12 have some.

**Cause.** In the traced round, one object's queue had 125 waiters, and had granted 39 in the last 375 ms. From that rate it predicted a wait of 1.2 s for the youngest, and cut the queue. No request had expired.
With pairs, one object's rate varies with the turns of the others, so a window of a few hundred milliseconds underestimates it.

**Next idea.** Measure the rate over all queues that share waiters, or over a full timeout.

**Test.** `TestWorkersThatWaitTwoThirdsOfTheirTimeoutAreNotRefused`, expected to fail.
