# A commit of 15 MiB causes elections on slow processors (open)

- **Symptom.** The commit succeeds, but peers suspect a server meanwhile, and elect other leaders.
- **Cause.** A server sends no heartbeat until it has encoded what one flush sends.
- **Options.** None was tried after 65449ab. [A write of many index entries](write-of-many-entries-never-commits.md) needs the same cure: steps that can be resumed in a later tick.
- **Test.** `TestCommitOf15MebibytesOnSlowProcessorsCausesNoElection` is expected to fail.
