# Some denied requests had no audit record

- **Found by** an independent test of the consumers, as a lead from the code. Real processes confirmed it.
- **Symptom.** An attempt to delete or reset another principal's consumer was refused, but left no `denied_request` record. Neither did a consumer or an index with an unreadable prefix,
  or a live query that reached an unreadable object.
- **Cause.** The session logged only its own denials. The node checks the rights that depend on stored data.
- **Fix.** The session also logs each denial in the node's responses and watch frames, within the same rate limit.
- **Cost.** One comparison for each response and frame.
- **Test.** `TestAuditLogHasDenialsThatDependOnStoredData` in `test/e2e`.
