# A restarted server called an unrevoked name revoked

- **Found by** a model's review.
- **Cause.** A server that had missed an `unrevoke` applied its saved revocations before it had caught up. That refusal is permanent, while other names got one that clients retry elsewhere.
- **Wrong guess.** That a lone server would have to stop telling revoked clients that they are. Only the class of the refusal matters.
- **Fix.** Such a name waits for the catch-up like any other, and is then refused as unavailable. The message adds what the saved copy says, and the audit log still gets its record. A name in the CA file is refused permanently, as before.
- **Cost.** On a server that has not caught up, a revoked client's refusal takes up to 1 s, and the client tries another server.
- **Test.** `TestServerThatMissedAnUnrevokeDoesNotCallTheNameRevoked`.
