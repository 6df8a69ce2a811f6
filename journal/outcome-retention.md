# Which shard remembers an outcome, and for how long

**Problem.** A client that lost its answer must learn the outcome for 24 hours. At 40,000 transactions a
second, four shards and five replicas, keeping every record that long is 69 billion records. And S6 as
first written answers `ErrOutcomeExpired` for an attempt that never reached any server, as soon as the
floor passes it: a client whose home server died with the request, during a five-minute outage, would
never learn that it did not commit.

| option | cost or flaw (reasoned) |
|---|---|
| Every participant keeps every record until a logged acknowledgement | Four more messages and 20 more log records per commit. Does not help the attempt that has no record. |
| A floor that trails by 24 hours | A late `Prepare` must be checked against a day of records on disk. |
| The coordinator sends `Forget` once all `Decide`s are logged | One more message per participant and one more entry on every replica. |
| **The first participant keeps unacknowledged commits; acknowledgements are not logged** | One small message per commit. A failover loses the acknowledgements of the last 2-3 s, and those records stay on disk for a day. |

With the last option, "no record at the first participant, below its floor, above its retention floor"
means that the attempt did not commit, unless the asking client has itself acknowledged it. An attempt
reaches an application only in a `PendingError`, which is never acknowledged. Abort records then need no
retention at all.

This changes S6, so the commit model got the rule first (`spec/`, `-retention`). It holds, under two
conditions that each have a counterexample: the retention floor must be the chosen, logged one and not
the leader's clock; and `Resolve` must not conclude anything from "all prepared".

`Resolve` never seals, for a reason outside the model: a client supplies the participant list, and a
shortened list would seal and commit part of a transaction.
