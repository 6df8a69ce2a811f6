# A server that kept crashing was not replaced

**Found by** an independent test of the operator's tools.

**Cause.** An outage ended as soon as the server voted in all its shards, so each crash started `--replace-after` again.

**Fix.** An outage ends only after the server has worked for a tenth of that delay. A server that was given up after failing repeatedly also gets no replica until then.
A first version held back every server that had been given up. In a cluster of five, `cluster wait` would then have asked for a new server for a minute after an ordinary return.

**Cost.** A server that fails more often than once a minute for ten minutes is replaced, also if an operator restarts it that often. Failures of under 3 s are
remembered only by the current controller.

**Tests.** `TestServerThatKeepsCrashingIsReplaced`, `TestSeparateOutagesDoNotAddUp`, `TestLostServerThatReturnsOnceIsUsedAtOnce`.
