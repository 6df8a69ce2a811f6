# A call right could store any data

- **Found by** a reading of the code.
- **Symptom.** A token without a write right could commit values, references, counters and groups under its idempotency prefix.
- **Cause.** To [cancel its keys](caller-could-not-resolve-its-key.md), it had got a full write right to that prefix.
- **Fix.** Its writes may be no larger than a cancellation, and have no references, counters or groups.
- **Cost.** Such a token's HTTP commit with an idempotency key is denied even if it has no operations, as a reader's is.
- **Test.** `TestCallRightStoresOnlyCancellations`.
