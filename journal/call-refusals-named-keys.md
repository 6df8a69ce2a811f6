# More refusals of a call named unreadable keys

- **Found by** a reading of the code.
- **Symptom.** A token with only a call right got `ErrNotFound`, `ErrTooLarge` or a unique violation with a key that the function had chosen.
- **Cause.** [The first fix](call-revealed-unreadable-objects.md) covered only bounds and the existing key of a violation.
- **Fix.** The session server hides each quoted text of these refusals that is neither readable nor the call's key. Lock conflicts were suspected too, but the worker retries them itself.
- **Cost.** Such a caller usually loses the counter's name too.
- **Test.** `TestCalls/refusals` in `test/e2e`.
