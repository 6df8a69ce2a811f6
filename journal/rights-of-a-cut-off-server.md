# A cut-off server honoured revoked credentials without a time limit

**Found by** a model-run review of the admitted limits.

**Cause.** A server doubted its copy of the roles and revocations only after a start or a pause.

**Fix.** While a server is isolated or slow, it must hear from F others, or from the metadata's shard, every 30 s. Otherwise it refuses clients as after a pause. Up to F servers that are cut off serve no shard, so this closes
what was left to them: `status`, `/metrics` and open connections. A healthy server sends nothing more.

**Cost.** With TLS, inspecting a cluster that has had fewer than F+1 servers for 30 s needs a server's certificate, as it already did after a restart.

**What no fix can close.** More than F servers that are cut off together can hold a shard's majority. They see exactly what they would see if all other servers had crashed. In that case the fifth promise makes them keep committing
for as long as it lasts, with the credentials and functions that they have. So they must do the same when the others are alive, and have meanwhile revoked a name or replaced a function.

| option | verdict |
|---|---|
| A lease from the metadata's shard | Every shard would stop when that one is down, against the fifth promise. |
| `deploy` and `certs revoke` fail unless every server confirms | No revocation would be possible with one server down. They name the servers that did not confirm instead. |

A server without a majority leads no shard, so it runs no replaced function. `revoked:` lines in `ca.pem` reach cut-off servers without any peer, and work while the metadata's shard is down.

**Tests.** `TestRightsOfAnIsolatedServerExpire`, and `TestIsolatedServerStopsAcceptingTokens` on real servers.
