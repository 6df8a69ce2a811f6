# A traversal was denied for a key that it did not reach

- **Found by** a model-run test.
- **Symptom.** While a writer alternated between two states, 3 to 5% of a reader's traversals were denied for a key that neither state led to. An update that had removed a reference was denied for its target every time.
- **Cause.** The server denied from its prefetch, whose rounds are not validated and lack the transaction's writes. The client had none of those reads, so it validated nothing.
- **Options.** Validating the prefetch on the server would not cover own writes.
- **Fix.** The prefetch ends before an unreadable key, as it did for range rights. The client walks on, and only its own read can be denied, which it validates like any other. Released clients do that too.
- **Cost.** A traversal that is denied takes a read and a validation more.
- **Test.** `TestCalls/traversal` in `test/e2e`.
