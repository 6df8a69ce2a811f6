# A query after an unfit write failed as too large

- **Found by** a model-run test.
- **Symptom.** An update wrote a time without a zone and then counted that index. It got `ErrTooLarge`, where the commit gives `ErrInvalid`.
- **Cause.** Commits and queries each mapped the index's errors to codes, and queries knew only the limit.
- **Fix.** Both use `index.NewEntryFailure`. The query also fetches the catalog before it refuses, since no leader would notice that the index has been replaced.
- **Cost.** One more round trip between servers for such a refusal.
- **Test.** `TestCalls/refused_values` in `test/e2e`, with `reopen-and-count`.
