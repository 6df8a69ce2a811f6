# One expired certificate stopped replacements and drains

**Found by** a model-run test of a new user's first week.

**Showed as** a drain that hung, and a dead server that was not replaced, while the certificate of the leader of shard 0 was expired. Its `/healthz`
succeeded, and `status` called it down. A renewed certificate without the server's host had the same effect.

**Cause.** Links between servers outlast an expiry on purpose, so the server kept leading. But its controller polls and commits through new
connections, which all failed, and it only retried.

**Fix.** Each tick checks the server's certificate for its expiry and its host. With an invalid one the server logs the cause, is not ready, and is
degraded, so it hands over its shards and the controller. `status` recognizes the failed verification, and asks for a renewal.

Certificates that were issued together expire together. So only the first F degraded servers hand over, and they decide 50 ms apart in the order of their IDs.
Slow servers can use up that number, so the leader of shard 0 also hands over while fewer than F of that shard's replicas are degraded.

| rejected without a trial | why |
|---|---|
| The controller commits through the in-process session | Its polls need connections too, so it would find all other servers down. |
| The server hands over only shard 0 | The next controller cannot poll it, so the shards that it leads seem to have no leader, and no drain ends. |
| Every server with an invalid certificate is degraded | The last certificate to expire would get all shards of its replica sets. |
| The server exits | An expiry of all certificates would stop a cluster whose clients are still connected. |

**Limit.** With more than F invalid certificates, the others keep their shards, and a drain waits for the renewal. Each of them fails `/healthz`.
`status` cannot ask them, and a model-run test saw it claim that 5 of 10 shards refused transactions while 6 of 6 writes committed. It now says that those shards are
not known to serve (`TestShardBehindInvalidCertificatesIsNotDeclaredUnavailable`).
In `TestDrainEndsBesideMoreThanFInvalidCertificates`, which is expected to fail, the replicas move, but the server is removed only after the renewal.

`/readyz` ignores the certificate. A load balancer that verifies it fails its check anyway. Behind one that does not, the server still serves, and the
expiry of all certificates would otherwise leave no server to route to.

**Tests.** `TestServerWithAnExpiredCertificateIsNotReady` and `TestServerWhoseCertificateLacksItsHostIsNotReady` on real processes;
`TestAtMostFServersWithInvalidCertificatesGiveUpLeadership` and `TestControllerLeavesAnInvalidCertificateBesideOtherDegradedServers` in the simulator.

**Cost.** With TLS, one comparison of a time and of a host name per tick. The commit path is unchanged.
