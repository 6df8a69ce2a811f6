# A client moves to a restored cluster only after a promotion

## Problem

A client with the addresses of a primary and a standby site followed any cluster that was restored from its own, once one search for its own had failed.
After a restore drill, a 3 s restart of the primary moved it to the drill's copy for good: its counter went from 15 to 1, and both clusters acknowledged
commits. [The earlier design](cluster-identity.md) took "my cluster does not answer, and a descendant does" for "my cluster was replaced". Only an operator knows that.

## Options

| option | verdict |
|---|---|
| Wait longer before moving | Any timeout is shorter than some outage. |
| Never move | Safe, but every application needs a restart after a recovery, and a standby could not reuse it. |
| A restored cluster is read-only until it is promoted | It would also protect HTTP clients behind a load balancer that lists both clusters. But a drill could then test no write without the promotion that it must not make, and every script that restores and then writes would break. |
| `restore --drill` marks a copy | The unsafe case would be the default. |
| A flag in the layout, set by `qgraph cluster promote` | Chosen. |

The server puts the ancestors into the `Welcome` field that released clients follow only once the flag is set, so those clients are fixed too. A new client also
checks the server's binary version, because a released server fills that field without a promotion.

## A client that starts

A new client has no cluster to compare with. If it finds only an unpromoted copy, it accepts that only if each of its addresses either answers or is a member of the copy.
A silent address that is not a member may be the source. So a drill's checks, which list only the copy, work as before, also with some of its servers down.
The cost: if clients reach a restored cluster under other addresses than it advertises and one of them is down, they cannot start until it is promoted. The error says so.

If both clusters answer, `Connect` used to fail, so a drill kept every application from starting. Now the source wins before a promotion, and the restored cluster after it.
Administrative commands still refuse two clusters, because they must not guess their target.

## What it does not do

- It did not fence the source, [until a backup described its cluster](restored-cluster-without-a-fence.md).
- A released client that starts while only the copy answers uses it: the server cannot know that client's other addresses.
- The promotion is not a system object, because a `Welcome` is built from the layout. It needs no expected version either, since nothing unsets it. It names the restore, so a delayed copy cannot promote a later one.
