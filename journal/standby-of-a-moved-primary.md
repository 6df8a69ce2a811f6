# A standby could not follow its primary to new addresses

- **Found by** a model-run test.
- **Symptom.** All servers of the primary restarted at new addresses. `standby init --primary NEW` succeeded, and the follower dialled the old ones for ever.
- **Cause.** For the same primary, the command stored nothing.
- **Fix.** It stores the primary's description, as a connected follower does.
- **Cost.** None.
- **Test.** `TestInitializeStoresThePrimarysCurrentAddresses`.
