# Fault tests that changed since 141b739

The reader wrote none of the changes. The sources were [the earlier reviews](review.md), [flaky tests](flaky-tests.md), and a comparison with 141b739, by function name, of
the numbers and durations in every Go test and in the harnesses of the simulator, the chaos runs and the audit. Deleted tests were matched to their successors by their text.
That comparison would miss a change without a number in a harness function, or in one that was renamed. The first versions of tests that were added after 141b739 are not
in the history, so those are judged from the journal.

## Restored

| test | change | now |
|---|---|---|
| The audit's 4/5 split | It was removed from a run on separate machines that had failed. | It is one of the audit's local faults. Run alone, with splits of 12 s, it failed twice in two runs, and found [a bug in the client](detour-during-ping.md). With the fix it passes. CI's short audit does not reach it; `TestClientCommitsInBothPartsOfASplit` is the split in CI. |
| `TestReturningServerCatchesUpInTheBackgroundAndThenLeads` (new) | The log's limit was raised to 64 MiB, above the 8 MiB that the server misses. | It runs with the default of 4 MiB too. 60 of 60 seeds pass. |
| `TestHotDepotsMissNothingAfterALoad`, without references (new) | The p99 could be 350 ms instead of 250. | The limit is 250 again, after [a fix](cold-start.md#a-grant-waits-for-its-members-reads). 79 of 80 seeds pass, instead of 61. |
| `TestLeadershipStaysWhenEveryDiskIsVerySlow` | Its buffers were those of a 64 MiB server, not of a few KiB. | It has the small ones again, after [a fix](waits-for-slow-disks.md). 160 of 160 seeds pass. |
| The simulator's check of memory (new) | It exempted all of package `index`. | Only `Index.partitionPrefixes`, which has a fixed size, is exempt. |
| The model's check for stale reads (new) | It excused counters that a later commit had cleared. | [It excused one kind of stale read](provisional-counter-read.md), and no longer does. |
| `TestCopiesOfOneClusterAreNotUsedInItsSuccessor`, `TestOnlyReplicaKeepsCorruptData`, `TestLostLogPageIsRebuiltFromPeers`, `TestOverloadedHotObjectCausesNoRefusalOfOthers`, `TestBoardViewsTakeOneRequest`, `TestOutageCausesRefusalsOnlyWithALongQueue`, `TestCopyWaitsForVotesThatFollowItsArrival`, `TestCallsSucceedWhileAServerDependsOnRelays`, the simulator's final resolving, `TestChangeFeed/consumer` | See [the earlier reviews](review.md). | Restored there. |

## As strict

| test | change | why |
|---|---|---|
| The admission tests | A refusal may come near the deadline, instead of only at once. | The released test ignored transactions that reached their deadline in the queue: 4,571 of them with short timeouts. They are now refused shortly before. The test counts every failure after a wait, whatever its error, and allows 4,571. There are 2,153. |
| `TestPendingCommitResolvesToWhatHappened` | Only the server enforces the timeout of 1 s. | It needs an outcome from all 16 calls, where one was enough. `TestCallEndsBeforeCallerDeadline` checks the deadline on a fake clock. |
| `TestTwoFailuresStallTransactionsBriefly` | The clients' own servers may be among the failed ones; a case with proxies is new. | The limits are the released ones. All three cases pass with seeds 1 to 20. |
| `TestFlippedBitIsRepairedFromPeers` | The set-up uses small commits, and the damaged table may be preserved later. | The damage is the same. The server must now keep its replicas, and the first `verify` must succeed. |
| `TestDamagedManifestDeletesNoTable` (new) | It writes 7/8 of its data. | With more, a second checkpoint sometimes made the damage harmless, so the fault was not injected. The assertions are the same. |
| `TestRandomRequests` (new) | Each client stays with one server. | The test grants the restricted rights to one session, and injects no fault. Another session would have all rights. |
| The two tests that `-race` skips | | They run without it. The release ran no test with `-race` in CI. |
| The log's tests: `TestMissingSegmentIsCorruption`, `TestLateWriteOfAKilledProcessIsIgnored`, the asynchronous writes, the successors of `TestFlippedBitInSyncedDataIsCorruption` | Counts and offsets follow the page per sync. | The same three segments and faults. A changed byte must now be corrected. |
| `TestFlippedBitIsNeverServed`, `TestWatchStaysConsistentThroughServerFailure`, `TestEveryWorkloadKeepsItsInvariants` | Fewer excuses, more watches, more workloads. | Stricter. |
| `TestForgetWorksWithoutShardZeroAndRefusesHarm`, `TestOnlyOneOfTwoConcurrentForgetsSucceeds`, `TestForgettingNeedsTheConfigurationOfEveryShard` | A forget waits for a majority, and more are refused. | The earlier effect [lost shards](forget-agreement.md). The refusals and the final states are still checked. |
| `TestCallOnADirectConnectionEndsWhenItsServerIsCutOff`, `TestWorkerPoolThatStartsSlowlyIsNotRefused`, the tests of lock queues | Ported to the connection pool, granted limits and advisory locks. | The same faults and results. The call must end at once, instead of within 1 s. |
| `spec/membership`: the first seeds of the mutations | They follow the model's new steps. | They only say where the search for a counterexample starts. The searches for violations of the real rules grew. |
| The simulator's workers, and its bound of F in runs that move replicas | A shorter pause at the end; a rejoined server no longer counts as faulty. | The timeouts and the 300 seeds are the same, and more faults are injected. |
| The simulator's index audit (new) | It replays no aborted vote. | [No replica applies one](index-audit-replayed-aborted-votes.md). |
| `TestServerThatStartsFirstAppliesNoOutdatedRoles` (new) | It is no longer expected to fail, and its role has the admin right. | It also checks a revoked token. |
| `TestOnlyALastingFailureEndsAPoll`, and the scripted TypeScript tests of a poll's remaining wait and of `createIndex` in an outage (new) | The polls read after `earliest`; the outage starts after the fetch of the change count. | The clients now send [a](latest-cursor-moved-during-a-wait.md) [request](delayed-index-requests.md) before the one that the fault is aimed at. The assertions are the same. |
| The audit's availability | It excuses probes that span a split, and no longer a shard whose majority was lost to a clean stop that has ended. | No server can coordinate the former. Stricter for all other faults. |
| `TestWorkersOnTwoOfFourObjectsAreNotRefused` (new) | It runs for 10 s instead of 3, and is no longer expected to fail. | Stricter. |
| The tests of revocations (new) | Their cluster has version 2. | Version 1 [confirms no change](revocations-that-a-server-misses.md), and has its own cases. The assertions are the same. |
| `TestGrantsThatExceedTheOutputQueueHaveOnlyTheKeysOfTheirCopies` (new) | It asks again after an empty grant that took over 5 s. | The protocol [allows that grant](flaky-tests.md#a-grant-without-copies). So the test no longer notices a stall of 5 s. A second test checks the keys without a clock. |
| `TestSlowReaderIsDisconnected` | Five times the rate of reads, and smaller ones after the first 64 MiB. | The assertions are [the same](flaky-tests.md#slow-readers-on-a-starved-server). |
| `TestEmptyDirectoryRejoinsIdleCluster` | Its set-up writes the 8 MiB object by object, and waits for each server's checkpoint. | The single commit timed out in 3 of 25 runs on starved cores, before the fault; the README lists that weakness. The simulator tests commits of that size. |
| Seven end-to-end tests of calls (new) | The deployment in their set-up may take 5 minutes instead of 1. | Compiling the module outlasted a minute on starved cores. No fault is active then, and the assertions are the same. |
| The tests of the throttles, load shedding, the lag detector, the pacer and the core monitor; `spec/read` and `spec/snapshot`; the planted bugs `atomic_read_*` and three `snapshot_*` | Deleted with their mechanisms. | The successors have their own: the tests of `scheduler` and `health`, `spec/view` and `spec/history`, and the planted bugs `copy_*`, `barrier_*` and `snapshot_ignores_cut`. Their coverage was not compared rule by rule. |

## Eased later

Changes to the timing of unrelated messages made the first fail with seed 1.

| test | change | why |
|---|---|---|
| `TestElectionSucceedsWhenItsQuorumNeedsASlowDisk` (new) | Its two outages share one expected failure. | Restored: each has its own again, and also runs with the smallest limits. With those, 5 and 10 of 10 seeds have the violation. |
| `TestFailoverNeedsNoCheckpointForADeferredFollower` (new) | It blocks the follower's link for 140 ms, instead of searching seeds for that deferral. | One of 60 seeds still found it. Now each does. `TestFailoverCatchesUpADeferredFollowerFromTheLog` shows that the blocked link alone causes no failure. |
| `TestLastingOverloadWithLongTimeoutsIsRefusedByDefault` (new) | It became `TestLastingOverloadIsRefusedByDefaultFromHalfOfTheTimeout`. | The default now [serves a burst that fits its timeout](admission.md#defaults), so a long timeout allows a long queue. The original is restored beside it, and expected to fail. |

## Strict versions that were added

The eased tests stay, and these make their original demands.

| eased test | change | strict version |
|---|---|---|
| `TestRareStallsOfContendedMachinesCauseNoElection` (new) | Its first stalls went from 58 to 38 ms. | `TestFirstStallsOf58MillisecondsCauseNoElection`, expected to fail |
| `TestOverloadedCallsKeepTheirGoodputAndAreRefusedEarly` (new) | 2,400 large calls a second, instead of 10,000 small ones. | `TestTenThousandCallsPerSecondCommitOrAreRefusedEarly`, expected to fail with large calls |
| The limits of 1.1 attempts per commit | The run before an advisory lock no longer counts. | `TestUpdatesOfAHotObjectRunTheirFunctionOnce`, expected to fail |
| `TestLargeReadsAreSpreadOverIterations` | A read that is refused with `CODE_RETRY` is sent again. | `TestLargeReadsOfOneConnectionAreNotRefused`, in the simulator, whose connections have no queue |
| `TestShortRunKeepsEveryPromise` | 64 shards instead of 1,024. | `TestDefaultShardCountUnderCrashesAndPauses`, in the simulator |
| The chaos runs of a lost majority (141b739) | Some healthy transactions may fail. | `TestNoHealthyTransactionFailsWhileAShardLosesItsMajority`, expected to fail in one of four cases |
| The tests of power cuts and failed checkpoints (141b739) | They dropped their transactions of 8 MB. | `TestCommitsOfEightMebibytesSurvivePowerCutsAndDiskErrors` |

These excuses were narrowed in place: the history checker's for absent reads after an unresolved deletion, the model's for provisional counter reads, the simulated join's for
"is running at", the memory check's for blocked writers, and the limit of `TestIntermediateValidationIsLinear`.

## Still weaker

[A later entry](restored-fault-tests.md) says what became of each.
None of these hides lost data or a wrong answer.

| test | change | why it is not restored |
|---|---|---|
| `TestOverloadedHotObjectKeepsItsGoodputAndSparesColdTransactions` (new) | 295 commits a second during the load, instead of 1,500 in all. | The total is 1,343 to 1,446 with seeds 1 to 20. The old total counted a queue of 2 s that drained after the load, which the new limit of 10 ms for refusals forbids. So the old limit is not marked as an open bug. |
| `TestNoCallRunsAnOlderVersionAfterDeployReturns` (new), now `TestOnlyIsolatedServersRunAnOlderVersionAfterDeployReturns` | A server that is cut off may run its older version. | The unreleased promise was weakened with it (docs/functions.md). Otherwise a partition would stop calls on healthy shards. |
| The simulator's bound of F | With the change feed on, a server that lost its disk counts until it has copied its changes. | That is the documented bound (docs/changes.md). Runs without the feed, or whose cursors may expire, have the released bound. |
| The simulator's limits of transfers | No run has transfers of 64 KiB a second. | The setting no longer exists. |
| TypeScript's "a batch hides no member's violation" (new) | Its updates have a timeout of an hour instead of 10 s, and the test a limit of 60 s. | It tests unique indexes. It no longer meets the [false refusals on starved cores](stalled-first-batch.md), which remain. |
| The dispatch board's test | It waits until both windows are equal. | Two watches may differ for a moment. |
| `TestDeletedValuesLeaveEveryFile` (new) | A `MANIFEST` may keep a value until the second restart. | That is the promise of docs/security.md. |
| The simulator's `expectCommit` (141b739) | It retries `ErrOverloaded` within its deadline, if a limit on memory is at most 64 KiB. | Without that, two scenarios with slow disks fail. |
| The chaos runs with `-long` (141b739) | 5% or 20% of healthy transactions may fail. | They depend on real time. The simulator has the strict version. |
| The overload runs' limit on sockets | Counts are compared by rank, so a survivor may also grow by the spread of the baseline. | A killed controller's successor rightly opens its connections. |
| `TestDeferredForgetRestartsTheIntactShards` (new) | It is expected to fail. | Its fix [lost data](lost-shard-blocked-forget.md), and was undone. |

[Flaky tests](flaky-tests.md) has the tests whose races were removed.

## Packet loss, and the simulated workers of a partitioned consumer

`TestOnePercentPacketLossFailsNoTransaction` is expected to fail. At 2,000 updates a second it passed on some builds and failed on others, with no change to the bug. It now offers 4,000 for 6 s, of which a quarter fail.

In seed 12759, the simulator's workers drew a random partition for every receive, and spent 51 s waiting on drained ones. After the faults have ended, a worker now stays on a partition while that has batches.
The faults, checks and time limit are unchanged, and a second reader agreed.

A second reader judged three changes as strict as before, by reading: that rate, the runbook test's wait for the archive's first time marker, and `relayed_watch_pushes` among a batch's queued lists.
No test now covers packet loss at 2,000 a second.
