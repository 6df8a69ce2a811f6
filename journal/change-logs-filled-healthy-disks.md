# Without the metadata's shard, change logs filled healthy disks

**Found by** a model-run comparison of the promises with those of b69ded6.

**Cause.** Expiry is final, so a server [reads the retention](changes-as-replica-state.md#how-changes-expire) before it deletes anything. Without that shard it deleted nothing, while the other shards kept
committing. A full disk stops the server, with all its replicas.

A server cannot tell that outage from a partition in which `--max-size` is raised. So the size limit, the raised limit or the commits have to yield.

| option | result |
|---|---|
| Apply the cached limit at once | [Tried before](stale-layout-expired-changes.md). It expires cursors within a raised limit, although there is room. |
| Refuse commits at the limit | Not built. One lost shard would stop all others. |
| Let a raise return only once most servers have it, and trust a limit that most servers confirm | Not built. It is exact in an outage, but a minority that still commits would fill its disks, so the next rule is needed anyway. |
| **Apply the cached size limit once the read fails and the disk has less than a tenth free** | **Chosen.** |

The rule also applies before the cluster has version 3. The cached age limit is never applied. A reader whose changes were deleted gets `ErrCursorExpired`, as always.

**Test.** `TestChangeLogsFillNoDiskWithoutTheMetadataShard`. `TestServersWithoutShard0ApplyNoStaleSizeLimit` still holds, because its disks have room. No real disk was filled.

**Cost.** During the outage a log still exceeds `--max-size` while its disk has room. A raise that a cut-off server has missed does not protect changes once its disk is nearly full.
