# A shard is not repaired if every replica is damaged (open)

- **Found by** an independent test of the operator's tools, by reading, and then shown in the simulator.
- **Symptom.** Each replica has another damaged block. Every object has intact copies, but the shard stays damaged. That is outside the fault bound.
- **Cause.** A repair copies one whole intact replica.
- **Failed attempt.** A damaged leader sent what it could read, and a follower filled the gaps from its own copy. The plain case then passed. But if the leader could read nothing, some seeds
  were not repaired within 30 s, for an unknown cause. The change had no run with crashes, and a wrong merge would mix states, so it was not kept.
- **Test.** `TestReplicasWithDifferentDamageRepairEachOther`, expected to fail.
