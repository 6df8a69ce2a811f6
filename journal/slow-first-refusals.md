# The first refusals of an overload take a second

**Open.** Found by the overload benchmarks ([outage refusals](outage-refusals.md#four-times-the-capacity)).

**How it shows.** In simulation, 600 clients offer four times the capacity for 1 s. The p99 of their 3,501 refusals is about 1 s.
From 2 s into a lasting overload it is under 10 ms (`TestFourTimesTheCapacityKeepsGoodputAndEndsQuickly`, which measures only that part).

**Cause.** A burst is queued and an overload is refused, and they begin alike. A server refuses only once a request has waited for 500 ms, and a client after 0.7 s.

**No fix was tried.** Shorter waits would refuse bursts that now commit.

**Test.** `TestRefusalsAreFastAtTheStartOfAnOverload`, expected to fail.
