# A follower whose disk hung counted as working

**Found by** a model-run test of storage and membership.

**Showed as** a healthy `status` 15 s after a server's syncs stopped returning, under a light load. `can-stop` then permitted a stop after which
31 of 100 writes stayed pending. If the server led no shard, it was never replaced.

**Cause.** A leader reports a voter as lagging only once it has dropped entries that the voter lacks. `GetVoterState`, `/healthz` and the controller used
nothing that the server knew about its own disk.

**Fix.** A server reports a stall once its oldest unsynced batch, its oldest read, or its refusal of writes by a full store is 5 s old. That is
`timeouts.Backstop`, after which a request that needs the server has failed. A stalled server counts towards no quorum, is not ready, and has an outage.
The report is the cluster time of the disk's last progress, and the delay of a replacement counts from it. So a disk that completes a sync every few
seconds is excluded from `can-stop`, but not replaced. The report is a gauge of the status, so no message has changed, and a server of an earlier release counts as before.

| rejected without a trial | why |
|---|---|
| The leader reports a voter that has owed an acknowledgement for seconds | It misses the server's idle shards, and the leader's own disk. A replaced server owes nothing, so it would count as recovered and get replicas again. |
| The time since the last sync alone | A disk with syncs of 20 s would pass `can-stop` for 5 s of every 20. |
| The age of the oldest unsynced batch alone | It never falls below 5 s on a slow disk under load, which would then be replaced. |
| Degraded servers do not count | Most are slow by milliseconds, and acknowledge everything. |

**Changes of the layout.** At first, each sync of a slow disk removed the stored outage, which was stored again 3 s later. A model-run test saw 38 layouts in 55 s, with syncs of 6 s.
The outage of a stalled disk is now stored only after a quarter of `--replace-after`, so an earlier change of controller delays the replacement by up to that much.
A rise of the stall time below 1 s is ignored, because clocks drift. `TestStalledDiskChangesFewLayouts` counted 18 layouts a minute before; see also `TestDriftOfAStallTimeIsNoProgress`.

**Limits.** `can-stop` counts the server for the first 5 s. A server that has had nothing to write or read since the fault does not know of it.
`TestDiskThatHasHungForThreeSecondsDoesNotCountTowardsAQuorum` and `TestHungDiskOfAnIdleServerDoesNotCountTowardsAQuorum` are expected to fail.

**Tests.** `TestFollowerWhoseDiskHangsDoesNotCountTowardsAQuorum` and `TestServerIsReplacedOnlyWhileItsDiskMakesNoProgress`.

**Cost.** One comparison per tick. The commit path is unchanged.
With this and the other changes of health ([certificates](expired-certificate-stops-the-controller.md), [status](status-misjudged-outages.md), [isolation](late-report-of-isolation.md),
[clones](surviving-clone-was-ready-too-early.md)), `bench regional --fleet tiny` on four cores of a loaded machine, in three alternating runs, shows no cost beyond its noise:

| | before | now |
|---|--:|--:|
| p99 in ms at 2,000 a second | 60, 23, 21 | 29, 22, 17 |
| Reassignments a second in a closed loop | 4,490, 4,430, 4,390 | 5,220, 5,480, 5,690 |

Nothing in these changes explains the higher rate, which was not traced.
