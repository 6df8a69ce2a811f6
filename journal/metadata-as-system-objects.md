# Metadata as system objects

## The problem

Roles, revocations, functions and the feed's retention each had their own way to change and to spread: fields of the layout with a counter, a list merged by gossip with reserved
generations, a majority of all servers with reserved sequences. Each was repaired several times for the same three faults: [a delayed request](delayed-operator-commands.md),
[a failed one](failed-unrevoke-undid-later-revoke.md), and [a server that missed a change](first-server-applied-outdated-rights.md). Three known issues remained for rights alone:

- A `revoke` without a majority had [no order](revocations-that-a-server-misses.md) relative to an `unrevoke`.
- A change [needed a majority of all servers](backup-needs-replaced-servers.md), counting those that had been replaced.
- A lone server answered `status` and `/metrics` with its old rights.

[The first design](revocations.md) rejected system objects because reading them needs a quorum. That confused writing with distribution. Servers need not read the objects to authorize: they can cache them.

## The design

One object per entity, and one version object that each change rewrites, all under one `{tag}`. A version then identifies a state, so copies are compared and never merged.
This entry covers that mechanism, roles and revocations.

### What a request names

Only the last option was built.

| option | verdict |
|---|---|
| The command runs the transaction itself | Exact with no further field, because a delayed commit has a stale read. But the checks and the audit record belong on a server, and HTTP callers cannot do it. |
| A version per entity | An absent entity needs a tombstone or a shared deletion counter, and a change of several entities several versions. After a lost response it still cannot tell whether the request was applied. |
| One version for all, and the IDs of the last 256 requests | Chosen. A request whose version is outdated was applied exactly if its ID is listed. So a repetition succeeds, and any other may be sent again. |

A request that changes nothing, or is refused, raises the version too. Otherwise `role delete` of an absent role would not fence an abandoned `role set`.
The cost is that unrelated commands conflict: n concurrent ones need up to n(n+1)/2 requests. The test with 16 concurrent creations and 16 deletions, each request sent twice, took 1.3 s on three servers, including their start.
The former protocol failed a command whose response was lost while another changed the cluster. That now happens only after 256 changes.

### How a change spreads

The server that commits it pushes the whole state to every other and waits 2 s. Every batch carries the version, and a server that hears a higher one fetches it.

My first plan stopped there, and had two gaps. The committing server can fail before it pushes, and then nobody has the higher version. And servers ping only their replication peers,
so one without replicas may hear no batch for hours. A poll by every server would close both, at one session and one read per server and period. Instead the leader of the metadata's shard
reads the version each second, and repeats the push to each server until it has confirmed.

Pushing everything is simple, and right for kilobytes. At the limit of 8 MiB and 1,000 servers, one change would send 8 GB. Deltas were not built, and nothing was measured at that scale.

### When a returning server may trust its copy

| rule | verdict |
|---|---|
| Read the version from its shard | Exact, but a restart during an outage of that shard would stop the server's healthy shards. |
| Ask any peer that is itself current | That peer may have been cut off during the change, which is within the fault bound for F=2. |
| Ask F peers | Exact while at most F servers miss a change. A change no longer needs most servers, so more can. |
| Ask F peers, and then the shard for 0.5 s | Chosen. It is exact if either condition holds. The shard alone suffices too, which replaced a special case for servers that can dial nobody. |

Neither holds if more than F servers miss a change, and then return while they reach only each other. They are then like a server that is cut off, and apply the change at their first contact.

**A gap that I introduced.** The catch-up could succeed while the server was still recovering its log. It refuses connections then, so it missed the pushes of that time, and counted as current.
The former gossip had hidden this, because it ran in the other direction too. A catch-up now counts only if it starts while the node runs (`TestServerAppliesARevocationFromTheTimeOfItsRecovery` failed before).
So with TLS, `/metrics` needs a server's certificate during recovery.

### What a lone server answers

An earlier entry showed that it cannot tell a revoked operator from a valid one, and so answered both. The other consistent choice is to answer neither. It now refuses every client's credential as
"unavailable", at authentication, so no list of exempt requests remains. The operator still has the health checks, which need no credential, the log, which names the servers that do not answer,
and `qgraph status` with a server's certificate. That certificate must be accepted, because servers catch up from each other with it. If one is stolen, the CA file revokes it without any peer.

## The upgrade

Servers of the previous release change roles in the layout and revocations by exchanging lists, until the last one stops. So an upgraded server keeps answering those exchanges, fetches from F peers
in the old way, and starts no change (`internal/server/legacyrights`). Once every server has closed its directory to older binaries, nothing can change the old state. The leader of shard 0 then collects every list.

The entities, the first metadata version and the cluster version were to be one transaction. But a transaction writes at most 10,000 objects, and a CA file may revoke more names. So the entities are staged
in several, which servers ignore at version 0. The last one raises both versions, and fails if the layout's roles have changed.

A server uses the old state exactly while its metadata version is 0. Switching by the cluster version would leave it without roles between learning the layout and receiving the copy.
For the same reason the layout keeps its stale roles. The released `role list` prints that field, and cannot be made to fail, so answers to `get_layout` have the current roles in it.

## Costs

- A change needs the metadata's shard. `certs revoke` formerly took effect on whichever servers it reached. While that shard is down, the operator now copies `ca.pem` to each server.
- The released `role set`, `role delete`, `certs revoke` and `certs unrevoke` name no version, and are refused. Serving them would bring back the delayed requests.
- With TLS, a server that starts during an outage of that shard serves 0.5 s later.

## Tests

`internal/client/metadata` has the rule for requests, and `internal/server/metadatacache` the distribution. In `test/e2e`: `TestDelayedCommandUndoesNoLaterOne`, `TestRevocationNeedsNoReplacedServer`,
`TestAuthorizationNeedsNoShardAndAFailedRevokeHasNoEffect`, `TestLoneServerRefusesTheStatusRequestOfARevokedToken`, `TestUpgradeMigratesRolesAndRevocations` and, with the released binary,
`TestReleasedServersChangeRightsDuringAnUpgrade`. `TestRevokeWithoutAMajorityOutranksAMissedUnrevoke` is deleted: it expected a failed command to prevail, and such a command now has no effect.
