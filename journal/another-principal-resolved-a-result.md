# Another principal could read a call's result through Resolve

**Found by** a model-run review. Whoever had any right and the text of a pending call, as from a log, got its result.

**Cause.** The outcome record did not say whose call it was.

| option | verdict |
|---|---|
| Derive the attempt's nonce from the principal | It would also stop another principal's abort. But every client would have to change, and released ones must keep working. |
| Answer "committed" without the result | A released client would take that for an empty result. |
| Store a hash of the caller's name with the result, and deny others | Chosen. Administrators may still resolve any call. |

Another principal with the text can still abort an undecided call. That reveals nothing, and the caller learns the true outcome. The text cannot be guessed, and a call's ID is not in the change feed.

That abort is no bug. The manual promises that `Resolve` returns the outcome on any client, and an undecided attempt has none until it is aborted. The manual of 65449ab also says that a client with the text can abort it.
The test below has that case: the call has no effect, and its caller's `Resolve` says so.

**Cost.** With TLS, a SHA-256 of the name per call, and 8 bytes per stored result, from cluster version 4 on. A recovery job that resolves the calls of other credentials needs the admin right.

**Test.** `TestOnlyItsCallerAndAnAdministratorResolveTheResultOfACall`.
