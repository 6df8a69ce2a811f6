# Functions are system objects

**Problem.** Functions had [their own replication](function-deployment.md): a majority of all servers, [reserved sequences](interrupted-deployment.md) and gossip. So `deploy` failed
while half of the servers were replaced but not forgotten, and backups had to poll the catalog and guess when each change had happened.
That design had rejected objects because each call would validate on their shard. But it never validated either: storing and distributing are separate questions.

**Now** a function is an entity of the cluster's metadata, which every server caches. The expected version replaces the reserved sequence, and the metadata's version in each batch replaces the generation.

| where a module is stored | verdict |
|---|---|
| In the entity | Every server fetches all entities at each change, and an object has at most 1 MiB. |
| Chunks that are uploaded first, and a collector | The collector races a deployment, so it needs leases or a second version check. |
| Chunks on all shards | A deployment would need them all. |
| **Chunks on the metadata's shard, in the transaction that switches** | Chosen. A module has at most 7 MiB, and a transaction 16. The same transaction deletes unused modules, so there is no collector and no race. |

All were compared by reasoning. The costs: that shard holds up to 32 modules, a change needs it, and modules pass through the change feed.

**Compilation still comes first.** Peers fetch the module from the deploying server's file, so a refused module writes nothing. There is no majority to wait for any more. Our first
plan was a grace period in proportion to the local compilation, but that is zero if the module is cached. So the server waits for each peer as long as it answers a probe.

**A missing module** comes from a peer, or after a second from its objects. Peers cover an outage of the shard, and objects cover a restore.

**Removed functions stay** as entities without a module, so that version numbers never repeat and a repeated `remove` succeeds.

**The upgrade.** Until cluster version 3, an upgraded server starts no change, but still merges the catalogs that older servers send, and announces their generation. We considered refusing those too.
But a removal has no first phase in which to refuse it, and the upgraded servers would have kept running the function. The migration merges the catalogs of all servers.
If every copy of a module is lost, it continues without: otherwise neither release could replace that function.

**Found on the way.** After all servers had lost a module's file, each one's first fetch failed, because the shard had no leader yet. `/healthz` then succeeded until the next attempt,
and a call timed out in the compilation. A server now counts as loading between attempts, unless the objects show that the module is lost.

**Tests.** Those of `internal/server/deployment` keep their scenarios and limits. Three that tested the majority are gone or replaced:
`TestServersWithoutReplicasCannotConfirmADeployment` and `TestLaterChangePrevailsOverOneThatAnIsolatedServerHasStored` describe states that no longer exist, and
`TestFunctionsAreListedWithoutReplacedServers` became `TestListNeedsTheShardOrFPeers`. Abandoned requests are now tested on a real server.
