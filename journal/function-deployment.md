# Where deployed functions are stored

**Problem.** A deployment must be durable and part of backups. It must not wait for a shard that is down, and calls must not depend on one.
A call that starts after `deploy` has returned must run the new version.

| option | verdict |
|---|---|
| System objects on shard 0 | Backups come free, but a call must validate the version there, which adds a shard to every call. Deploying needs shard 0. |
| A copy in every shard's log, checked at the vote | Needs no clock, but a deployment waits for every shard. |
| A file on every server, spread by gossip, like revocations | A server that missed the change runs the old version until it hears of it. |
| The same, with a quorum read for each call | Needs no clock, but adds a round trip to the feature whose purpose is to save them. |
| The same, with a lease | Built first (until `9b3835a`), and replaced: it blocked calls on healthy shards. |
| **The same, with its generation in every batch between servers** | Chosen. |

The first four were rejected by reasoning.

**The lease.** A server started calls only within 5 s of a read of half of the servers' catalogs, and `deploy` waited 5.25 s for a server that did not confirm.
In a 4/5 split of nine servers, the smaller side therefore refused calls on shards whose majority it had, which breaks promise 5. A server behind relays
could not renew either, and had to hand over its shards. Each busy server of 120 also opened 60 connections every 2.5 s.

**The choice.** A deployment cannot tell a dead minority from one that is cut off and serving. So one of three must go: calls in the minority, deployments
while a server is down, or "no call runs the old version". We weakened the last, only for servers that `deploy` names as unconfirmed, and only
until they hear from any server with the change. A lease per replica set has the same exception, and still needs clocks and direct connections.

The generation is the sum of the entries' [sequences](interrupted-deployment.md), and costs about 3 bytes per batch. A returning server hears it before it can win an election. Calls wait once per generation,
for at most 4 s, so a change that only a dead server has blocks nothing. With a silent server, `deploy` takes 4 s longer instead of 9.25 s.
`TestOnlyIsolatedServersRunAnOlderVersionAfterDeployReturns` runs 40 deployments with random partitions and restarts.

Deploying has two phases, because compiling takes 2.4 to 2.8 s and a call must not wait for it. With one client calling in a loop on three servers of a busy machine,
the p99 per second was 9 to 16 ms during a deployment and 7 to 8 ms afterwards. The slowest call took 36 ms; before the deployment, some had taken 148 ms.

A name that a new version of its package no longer registers stays deployed. Clients that still call it would otherwise fail, and two directories can have one import path.

**Machine code is cached.** A restarted server first compiled its modules again. If more than F restarted, calls waited for that: 9.5 s per module in an audit on an
overloaded machine, so that calls ran out of time after `kill all`.
