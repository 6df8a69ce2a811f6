# A server that started first, or resumed, applied outdated rights

- **Found by** an independent test of [an earlier fix](starting-server-applies-outdated-roles.md). Revocations and pauses came from a reading of the code.
- **Symptom.** A role changed, or a name was revoked, while a server was down. After a full stop that server started first, and admitted requests that committed once the others ran.
  A paused server did the same with the requests in its sockets.
- **Cause.** The catch-up ended when no peer answered, nothing noticed a pause, and open connections were rechecked only every 2 s.
- **Fix.** After a start or a pause of 2 s, a server refuses clients' requests until F peers have given it their roles and revocations. Each connection is rechecked before its next request.
  A healthy shard has F+1 running servers, so it does not wait for others.
- **Rejected.** Waiting for most servers, or for shard 0, stops healthy shards. A lease would also cover partitions, but would let failed dials stop a running server.
- **Cost.** With TLS, one reading of the clock per request, and one more exchange with the peers per start or pause. A silent peer can delay the first server by 2 s.
- **Tests.** `TestServerThatStartsFirstAppliesNoOutdatedRoles`, `TestResumedServerAppliesNoOutdatedRights`, `TestReturningServerAppliesAWithdrawnReadRight`, `TestRightsAreOutdatedAfterStartAndPause`.

## Gaps in that fix

A review of the code found the first two and the last two, and an independent test of the clients the others. All but the last two were reproduced on real processes.

| symptom | cause | fix | test |
|---|---|---|---|
| On a lone server, a revoked administrator forgot a server, revoked others and undid its own revocation. | The check listed the requests that need current rights. | It lists those that do not: they only inspect or create a cluster. | `TestLoneServerAcceptsNoChangeFromARevokedToken` |
| A resumed server sent a value that was written after a revocation to that token's live query and read of the feed. | Only requests were checked. | It closes such a connection instead, unless it has rechecked the rights. | `TestResumedServerStreamsNothingToARevokedToken` |
| HTTP calls ran with a role that was deleted during the pause. | The gateway's pooled session had rights but no groups, so its recheck found no change. | It keeps the groups. | `TestHTTPCallAtAResumedServerLosesItsDeletedRole` |
| After a pause, a connection whose renewed token had other groups was refused for good. | The recheck used the first token. | It uses the latest. | `TestRenewedTokenWithAnotherGroupOutlastsAPause` |
| A server that reached a shard, but whose exchanges failed, used its old rights. | That served peers of an older release, and peers that it cannot dial. | An older peer's refusal counts as an answer, and declared addresses are tried too. Otherwise one exchange is needed, which a peer may start. | `TestServerThatCannotDialWaitsForAPeersList` and the `TestFetch` tests beside it |
| A suspend of the host was no pause. | The monotonic clock stops. | The wall clock counts too. | `TestRightsAreOutdatedAfterASuspendOfTheHost` |

Operators are not locked out. `forget` takes effect only with F+1 replicas of each shard, so the server then has F peers. `certs revoke` succeeds only with a majority, and a line in the CA file needs none.

**Cost.** With TLS, a server that has not reached F peers since its start stores no deferred `forget`. A pause of 2 s, or such a forward step of the wall clock, can close the connections that have watches.
A server that can open no connection with any peer after a pause, in either direction, serves no client. HTTP users share a session only if their groups are equal.

`TestServerThatMissedRevocationNeverAcceptsCredential` expected a lone restarted server to apply `certs revoke`. It now expects that of the CA file's line, and of a lone server that has had peers.

## Limits

A lone server answers `status`, `/metrics` and `/debug/` with its old rights. It has the same state whether or not the caller was revoked meanwhile, so it can refuse a revoked operator only by refusing all,
when `status` is how they learn which servers it waits for. `TestLoneServerRefusesTheStatusRequestOfARevokedToken` shows that, and is expected to fail.

A change that more than F servers missed, or that a partition hid, applies within seconds of the next contact. So does one during a pause in which both clocks stood still.
