# A former primary that lacked commits was "0s behind"

- **Found by** a model-run test.
- **Symptom.** After a switch, the follower started late and had not reached the end of the feed. `status` showed the very line that the runbook waits for.
- **Cause.** A pairing without a seeding got a cursor at once, but a time only at the end of the feed. No time was shown as no lag.
- **Fix.** It starts with the time that its successor had at the switch. A cursor without a time is shown as an unknown lag.
- **Cost.** None.
- **Test.** `TestLagOfAFormerPrimaryStartsAtTheSwitch`.
