# Creating a cluster that survives an interrupted `init`

## Problem

`init` sent each server the layout, and the server created its first logs and started. It then dialled the others, which adopted
the layout as if their disks had been wiped. If `init` died before it reached them, or they crashed before their first sync, a shard
could have more than F empty replicas. Rule S12 voids its quorum, so it never elected a leader. A second `init` saw an existing
cluster and changed nothing. This was found by reading the code.

## Options

| option | verdict |
|---|---|
| A second `init` creates logs on every empty server | Rejected. It cannot be told from a cluster that has lost more than F disks, whose shards would start again without their data. |
| The same, for shards whose replicas all have at most the first entry | Rejected. In a large cluster, a shard that has lost all five disks looks like that. |
| Two phases: every server stores the layout in a `bootstrap` file, and only then is any started | Chosen. |

Only the third was built. The permission to create logs is now on the server's own
disk, so losing the disk loses it. Before any server has started, a new `init` overwrites the files. Afterwards the running servers
start the others, so the cluster completes even without a second `init`. It costs one more synced file and one more request per server.

`internal/server/bootstrap_test.go` stops `init` after each of its six requests to three servers, with and without a power cut, fails
every server's first sync, and checks that `init` does not recreate a shard that has lost two of its three disks.
