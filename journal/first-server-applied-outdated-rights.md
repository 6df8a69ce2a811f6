# A server that started first, or resumed, applied outdated rights

- **Found by** an independent test of [an earlier fix](starting-server-applies-outdated-roles.md). Revocations and pauses came from a reading of the code.
- **Symptom.** A role changed, or a name was revoked, while a server was down. After a full stop that server started first, and admitted requests that committed once the others ran.
  A paused server did the same with the requests in its sockets.
- **Cause.** The catch-up ended when no peer answered, nothing noticed a pause, and open connections were rechecked only every 2 s.
- **Fix.** After a start or a pause of 2 s, a server refuses clients' requests until F peers have given it their roles and revocations. Each connection is rechecked before its next request.
  A healthy shard has F+1 running servers, so it does not wait for others. A server that reaches a shard's leader, but whose exchanges fail, uses what it has.
- **Rejected.** Waiting for most servers, or for shard 0, stops healthy shards. A lease would also cover partitions, but would let failed dials stop a running server.
- **Cost.** With TLS, one reading of the clock per request, and one more exchange with the peers per start or pause. A silent peer can delay the first server by 2 s.
- **Limits.** `status`, `forget` and `revoke` use the server's own rights, because a lone server cannot tell lost peers from late ones.
  A change that more than F servers missed, or one that a partition hid, still applies only within seconds of the next contact.
- **Tests.** `TestServerThatStartsFirstAppliesNoOutdatedRoles`, `TestResumedServerAppliesNoOutdatedRights`, `TestRightsAreOutdatedAfterStartAndPause`.
  `TestLoneServerRefusesTheStatusRequestOfARevokedToken` shows the first limit, and is expected to fail.
