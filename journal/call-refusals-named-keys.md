# More refusals of a call named unreadable keys

- **Found by** a reading of the code.
- **Symptom.** A token with only a call right got `ErrNotFound`, `ErrTooLarge` or a unique violation with a key that the function had chosen.
- **Cause.** [The first fix](call-revealed-unreadable-objects.md) covered only bounds and the existing key of a violation.
- **Fix.** The session server hides each quoted text of these refusals that is neither readable nor the call's key. Lock conflicts were suspected too, but the worker retries them itself.
- **Second find.** An independent test of the clients then got a hot object's key from `ErrOverloaded`, in 100 of 100 calls. The fix had listed the codes to hide. It now lists the two that need no hiding.
- **Cost.** Such a caller usually loses the counter's name too.
- **Tests.** `TestCalls/refusals` in `test/e2e`, and `TestCallRefusalsOfEveryCodeHideUnreadableKeys`.
