# A former primary confirmed a lost commit

- **Found by** a model's reading of the manual, which admitted it.
- **Symptom.** A primary was replaced with a loss, seeded and promoted again. `Resolve` then said that an attempt had committed, although the seeding had discarded its writes.
- **Cause.** Outcomes are records of the shards, which a seeding leaves alone.
- **Options.** Deleting them would turn kept commits into aborts. Comparing each with the successor's cursor needs that cursor through every later pairing.
- **Fix.** The role has the cluster time of the last `standby init --discard-data`. An earlier attempt gets `ErrOutcomeExpired`. Idempotency keys are objects, and so still give the exact answer.
- **What remains.** Until its fence arrives, a former primary confirms commits, as it acknowledges them.
- **Cost.** One comparison per `Resolve`.
- **Test.** `TestSeededFormerPrimaryDoesNotConfirmALostCommit`.
