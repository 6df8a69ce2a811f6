# Wide transactions starved during an upgrade

- **Found by** an independent test of the operator's tools.
- **Symptom.** While one server ran 141b739, a view or update of 200 objects beside 500 writes a second never finished, in the new Go client and over HTTP on upgraded servers. The released client took 70 ms.
- **Cause.** Advisory locks and refreshes had replaced held reads, and both need cluster version 2.
- **Fix.** `Welcome.has_advisory_locks` says whether the cluster has them. If not, both clients hold the last run's reads after three conflicts, or after one if it read 32 objects.
- **Failed attempt.** The first version helped only views: a denied lock returned before the hold was planned.
- **Three faults of the fix,** which an independent test of it found: a connection that outlived the upgrade kept holding, small updates that held their own written keys refused each other,
  and a hold outlasted a view that no longer read its shard. A refreshed view now holds nothing, a small update only what it does not write, and the end of a transaction releases all.
- **Cost.** As in 141b739, a held read makes younger writers wait for up to a second.
- **Tests.** `TestWideTransactionsFinishBesideWritersDuringAnUpgrade`, `TestFinishedViewKeepsNoHold`, and `scripted.test.ts`, "without advisory locks".
