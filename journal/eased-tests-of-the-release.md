# The tests that 65449ab eased, deleted or never ran

A model that wrote none of the changes ran each original against the current code, or planted a defect for its successor. "Open" means that the original fails, and is now expected to fail.
A verdict "by reading" had no run.

## Overload

| test | verdict |
|---|---|
| `TestLastingOverloadIsRefusedAtOnceAndKeepsGoodput` | **Partly restored.** It also runs with the default queue delay, at three times the capacity, with timeouts of 100 ms and 3 s. With an hour nothing is refused, which the next row covers. With 10 s, 15,497 are still queued 1.1 s after the overload. The check for an empty queue *during* the overload stays deleted: 32 to 778 wait then, by design. |
| `TestLastingOverloadWithLongTimeoutsIsRefusedByDefault` | **Open,** and named in docs/limits.md. |
| `TestTenThousandCallsPerSecondCommitOrAreRefusedEarly` | **Restored** for small calls with the default: 12 of 12 seeds pass. **Open** for large ones, whose refusals have a p99 of 1.5 s: `TestTenThousandLargeCallsPerSecondAreRefusedEarlyByDefault`. |
| `TestRefusalsEndWhenAnOutageFollowsAnOverload` | **Restored** with the default, and a timeout of 3 s. It now demands refusals first. With an hour there are none, so the original passes without testing anything. |
| `TestOverloadThatEndsWithinTwoSecondsIsQueued` | **Restored,** with a timeout of 3 s instead of an hour, for the same reason. |
| `TestClosedLoopRecoversFromItsOwnRefusals` | **Restored** as `TestWorkerPoolThatGrowsToTheCapacityIsNotRefused`, with all workers and the default. It allows no refusal, where the original demanded some. |
| `TestOpenCircuitBreaker…` | **As strict.** `TestTotalOutageFailsOnlyTheTransactionsWithoutASlot` fails if `failWaiters` does nothing. |
| `TestOutageCausesRefusalsOnlyWithALongQueue` | **Not restorable.** The admission no longer takes note of a partial outage. Its loads are those of the restored test of two seconds. |
| `TestOverloadMajorityPausesUnderManyWorkers` | **Restored** with the default. One run with `-long` and 20,000 workers met every target. |
| `TestOverloadedHotObjectKeepsItsGoodput…` | **Open,** as the subtest `refusals from the onset`. The p95 of all refusals is 0.6 to 2.6 s in 12 seeds, against 10 ms. |
| `TestSmallBatchesLowerMemberTimeAfterAnOutlier` | Its estimate is deleted. `TestFinishedSlowUpdateCausesNoRefusals` still has the trigger, by reading. |
| Packet loss at 2,000 updates a second | **Open.** The original failed in 7 of 36 schedules, three times with 256 to 1,695 errors, and in no later round of 12 clusters. As a passing test it would fail one build in five. `TestOnePercentPacketLossFailsNoneOf2000UpdatesPerSecond` tries up to 40 schedules. |
| `TestSessionServerThatIsOftenLateCausesFewDials` | **Open:** 57 dials in two minutes, against 25. |

## Upgrades

| test | verdict |
|---|---|
| The simulated upgrade | **Restored** as `TestClusterVersionRisesDuringFaults`, from version 3 to 4, with the faults and workloads of `TestSeeds`. CI runs 30 seeds, and 1,000 passed. It fails if a page cursor of version 3 is refused after the rise. Every server runs the new binary, and the test edits the layout itself, so it covers neither old servers nor the migration of indexes. The workload needs version 3, so it cannot start at 2. |
| The other two simulated upgrades | They tested cluster version 1, whose code is deleted. |
| `TestReleasedServersChangeRightsDuringAnUpgrade` | **Already restored.** CI runs it with b69ded6, and it passes. |
| The rolling upgrade in a clone without a release | **Already restored.** The stage fails for an absent commit. |
| The tests on SeaweedFS | **Unchanged.** They are skipped on a machine with neither `weed` nor micromamba. |

## Watches, eased after add44365

| test | verdict |
|---|---|
| `TestWatchesContinueWithoutTransferringUnchangedObjects` | **Open** with the original's immediate reconnection: `TestCommitDuringAWatchLoadIsTransferredOnce`. With 11 of 20 commit times, each board gets one changed object twice. No unchanged one is transferred, which that test demands. |
| `TestLeaderWithAColdCacheAnswersAsFastAsItsDiskAllows` | **Open** with the original's timing: `TestLeaderWhoseReadsTakeATickAnswersAsFastAsItsDiskAllows` takes 80 ticks, against 23 from the cache. |

## Others

| test | verdict |
|---|---|
| `TestFormerSetOnOldCopiesElectsNoLeader`, `TestAttemptWithoutCoordinator…`, `TestMajorityCommitsAfterAPowerCut…`, `TestDeferredForget…` | **Open,** and named in docs/limits.md. |
| `spec/commit`, the dead shard | Wide attempts lost their exemption, but for the end of the retention. `-shards 3 -wide -retention` holds in all 6,691,589 states. That takes 41 s of CPU, and no test runs it. |
| `TestCallsOfManyShapesKeepTheirQueue` | **Partly restored:** 3.5 runs per call again, and 250 ms instead of 300. The original's 200 ms fail in 3 of 16 seeds, with up to 216. |
| `TestFramesPerCommitAtThePeak` | **Not restored.** The limits rose with the workload, which gained watched shipments on other shards. It has 2.7 frames for watches, and about 20 in all. |
| `TestHotDepotsMissNothingAfterALoad` | Already restored. |
| The archive's tests | **They catch six of six planted defects:** a skipped gap, a full backup after the cursor, an ambiguous time, an unchecked interval between markers, the expiry of needed files, and an expiry that trusts a damaged full backup. None was planted for consumers or functions. |
| The planted bug `call_batch_has_prepared_read` | **As strict.** `TestSequenceTakesNoRunThatHasReadAPreparedValue` fails with it. |
| `TestInitCreatesAClusterOnce` | **Restored** without a race: without a majority, `init` must reach its timeout. That fails if it does not wait for readiness. |
| The three tests of damage whose data grew | As strict, by reading of [the earlier check](checked-tests-and-cases.md). Not run with a defect. |
| The removed limits on real time; the partitioned consumers | **Not restored.** Such limits [fail on busy machines](wall-clock-assertions.md), and [another check](checked-tests-and-cases.md) planted defects. Seed 12759 no longer has its schedule. |
| `TestHelperPoolLosesNoWakeup`, `TestTargetIsACutAfterEveryCrash` | **Restored:** 500 rounds; 120 transactions on 60 trucks. |
| `TestAllocationsPerTransaction` | **Not restored.** It has 3,106 bytes against the original's 3,000, which is the cost of the fix of a wrong result. |

## Tests that CI skips

Each ran on a busy machine, once unless its row says otherwise. They take too long for CI.

| test | result |
|---|---|
| `TestThrottledServerCatchesUpWithinItsMemory`, `TestGrowthUnderLoadFinishes`, `TestRulesHoldForAllCombinations` | They pass. |
| `TestChaosCommandCatchesPlantedBugs` | It caught four of its five bugs. It missed `read_ignores_prepared_write`, and caught that in a second run, so it is not reliable on four cores. |
| `TestProgramUsesProtobufButCannotReachTheNetwork` | **It failed,** and passes at b69ded6. Its package, with protobuf and `net/http`, now just exceeds the 16 MiB of the smallest server; the cause is not traced. That load is **open,** as the subtest `smallest server`. The other checks pass with 32 MiB. |
| `TestOverloadAtThreeTimesCapacityKeepsGoodput` | **It fails.** It keeps 90% of the capacity, but its refusals have a p99 of 3.9 s, and of 10.4 ms in the second half, against 10. That resembles the open bug of [slow first refusals](slow-first-refusals.md). |

## Tests that the fixes after 68fca399 changed

| test | verdict |
|---|---|
| `TestIncompleteFramesShareOneBudget` | **Weaker, and repaired.** It passed without any budget, because it waited until the first frame's timeout had freed the memory. That timeout is now an hour, and the defect fails the test. Its administrative request is back. |
| `TestServerWithAnExpiredCertificateIsNotReady` | **Weaker, and repaired.** It asked `/healthz` once, where the original polled. It polls again, before and after the handover. It fails at 68fca399. |
| `TestReplayBuffersABoundedAmountOfChanges` | Stricter: 1 MiB instead of 6. It fails without the stored expiry time, and the original passes. Its check of the log's size before the restart is back. |
| The check of hidden reads in `range_rights_test.go` | Stricter for refreshes. It had begun to excuse an item in other responses, and no longer does. |
| `TestLargestSnapshotEndsAtTheMemoryLimit`, `TestBacklogOfCopiedChanges…`, `TestGrantedLocksCountAgainstTheRequestLimit` | As strict. They fail with a constant limit, without the merge of runs, and with uncounted grants. |
| `TestUpdateThatReadsAHotObjectGetsItsBoundViolation` | As strict, with half the time and more variants. It fails at 68fca399, and the original passes now. |
| The tests of range rights on busy objects, blind writes, isolation, stale hints, small pages and pending attempts | The same limits. Each fails at 68fca399. |
| The tests of a hung disk and of refusals to wait for a leader | Only their markers are gone. |
| `TestWorkerPoolRecoversFromALastingOverloadByDefault`, `TestImportSurvivesOnlyALosslessPromotion`, the gateway's and the deferred reads' tests | As strict, by reading. They gained cases, or follow new constructors. |
| `TestFullWatchBudgetAdmitsOneLargeLoadAndSmallOnes`, `TestWaitForMemoryEndsAsOverloaded` | Their large reads have 2 MiB instead of 1, which is now a smaller size class. Both fail if any number of calls may exceed the budget, and the second if an expired waiter stays queued. |
| `TestFullOutputBudgetEvictsOnlyStalledClients` | As strict for evictions: it fails without any, and if a slow client is evicted. **Its limit on the output of stalled clients is open,** as `TestFirstResultsOfSlowReadersStayWithinTheOutputBudget`. |
| `TestClientKeepsTheLimitOfASaturatedServerWithSlowResponses` | A stricter limit, 8 instead of 16, but an easier load: the client has already had slow responses. It fails without extended leases. The original's sudden onset is **open,** as `TestClientKeepsTheLimitOfASaturatedServerThatSuddenlySlowsDown`. |
| `TestSilenceStartsTheWholeBacklogOnlyWithoutARecentSaturation` | The same limits for transactions that wait for a server. For those that do not, like the original's, it deliberately expects the whole backlog to start. It fails without either condition. |
| `TestCommitInvolvesOnlyItsCoordinatorAndReplicas` | As strict, by reading. It measures again, up to 10 times in all, only if the layout's version has changed, and checks the same counters. |
| `TestExportOfIntactShards` | As strict, by reading: only its set-up waits longer. It does not cover an export while a leader without a quorum has yet to step down. |
| `TestEveryOperationAgainstEveryRight` | As strict, by reading. It exempts `leader_timeout_ms`, which only sets when the request itself expires. |
| The planted bug `call_record_not_retained` | The new substitution has the effect that the name says, and its stored seed catches it. No planted bug covers `IsRetaining` of a call's record any more. Only `confirmOutcome` acts on that flag, for a confirmation with the call's ID. |
