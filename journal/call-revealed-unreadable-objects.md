# A call's refusal showed objects that its caller may not read

**Found by** an independent test of the clients.

**Showed as** a unique violation with the key of another user's account, for a token with only a call right. A failed bound likewise had the key and the counter's value.

**Cause.** The worker hid the existing key only for a function that runs with its caller's rights. With a call right it does not know the caller's prefixes. Both refusals come at the commit, so the function cannot redact them.

**Fix.** The session server, which knows the rights, redacts both in the response to a call.

**Cost.** A caller that may not read the object cannot tell which of a function's bounds has failed.

**Test.** `TestCalls/refusals` in `test/e2e`.
