# A waiting call committed 8 s after its credential was revoked

- **Found by** an independent test of the clients.
- **Symptom.** A function waited in `tx.Wait`, and its caller was revoked and disconnected. When the awaited object changed, the function ran again and committed, in 10 of 10 calls.
- **Cause.** A call runs at a shard's leader for up to 10 s, whatever happens to its session.
- **Fix.** A call that has waited, and is over 2 s old, is not rerun. The client repeats it, as it does after 10 s, so its session server checks the rights again.
  A check of the name at the leader would have missed expiry and roles.
- **Cost.** One more round trip and a short backoff after a wait of over 2 s.
- **Test.** `TestWaitingCallOfARevokedTokenDoesNotCommit`.
