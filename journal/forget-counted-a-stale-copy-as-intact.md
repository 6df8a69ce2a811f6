# `cluster forget` counted a stale replica as the undamaged copy

**Found by** an independent test of the fixes to `cluster forget`, on real processes.

**Symptom.** With F=1, one server had missed an import, a second had a flipped bit, and the third was forgotten. The shard never had a leader again.

**Cause.** The check asked for one undamaged replica, however far it lagged. That one needed a checkpoint, which a damaged replica cannot send.

**Fix.** The undamaged replica must have the entries that the best remaining log has applied, or follow a leader without needing a checkpoint. `can-stop` and `drain` share the rule.

**Cost.** Without a leader, a replica that could still catch up from the retained log does not count either. The command is then refused, although it would be safe.

**Test.** `TestForgetNeedsAMajorityOfTheNewestConfiguration`, case "the undamaged copy lags".
