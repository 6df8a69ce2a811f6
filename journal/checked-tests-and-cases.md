# A check of the replaced tests, and of the older reproduction cases

A model that wrote none of the changes compared every test function of b69ded6 with main, and planted defects. Others judged the tests of rights, deployments, imports and indexes.

## Weaker, and now restored

| test | what was wrong | now |
|---|---|---|
| `TestRollingUpgradeLeavesNoClientOnADrainedServer` | Deleted with cluster version 1, together with its fix. But the [bug](client-of-a-drained-old-server.md) belongs to every upgrade. Ported to b69ded6, it failed: a continuous backup that reached the drained server saw cluster version 2, and exited. | The test and the rule are back: the Go client tries to leave a server of an earlier release before an administrative request. |
| `TestWaitingCallOfARevokedTokenDoesNotCommit` | Its text was unchanged. Without its fix it failed at b69ded6, and passed on main. The likely cause: deployments and revocations are now commits, so a low watermark refuses the call first. | It pauses first, and waits on eight keys. Without the fix, six of those calls commit. |
| TypeScript's two tests of a released lock | They accepted any release. With a wrong lock ID they passed. | They compare the release with the grant. |
| `TestShortScansOfManyNewObjectsDelayNothing` | Deleted for a test that counts a page's work, and runs no concurrent scan or update. | In the simulator, with its numbers. The simulator does not charge for the size of a page, so both tests are needed. |

Two more tests were wrong. `TestUnfinishedAndDroppedOperationsAreMisses` passed if no drop was recorded, and now demands 100 misses.
The results of the calls in `TestRollingUpgradeKeepsMetadata` grew with its duration, until a server refused them on busy cores. Each key now takes 200 calls, at the same rate, and is counted again at the end.
Nobody has checked these two, or the second table of [the wall-clock limits](wall-clock-assertions.md).

## Other verdicts

Every other row of that entry's first table has its former limit, and failed with a planted defect. The rows of [the restored fault tests](restored-fault-tests.md) match the diff.
Of those, only the 400 simultaneous updates were run with a planted defect. The limit on sockets still lets the server with the most sockets grow to the controller's count, as its row says.

| tests | verdict |
|---|---|
| Those of cluster version 1: holds, refusals of groups, attempts without a secret, the start of commit clocks, former sets, restarts | The mechanism is deleted. No simulated run raises the cluster version any more. Only tests on real processes and of single packages go from 2 to 3. |
| `TestRecoveredChangeIsNotOverwrittenByItsPredecessor`, the planted bug `recovered_change_overtakes` | The mechanism is deleted: every published commit has an exact time. The simulator's scenario remains. |
| The tests of concurrent nests and of merges in `ModifyJSON` | The mechanisms are deleted. The new rules have seeded property tests. `typed_test.go` expects the documented new results, and `1.5` for a `1.50` that has moved. |
| The archive's tests of cuts, clock lags and polled functions | The mechanisms are deleted. Those of selection, gaps, expiry and consumers are ported. A full backup's own state is selected by its cursor. Judged by reading only. |
| `TestFaultyProviderCausesNoRefusal` | As strict: the same three faults, and the same results before, during and after each. |
| `TestReusedInstanceEqualsTheImage` | As strict. It allocates 100 KiB instead of 150, and now checks that the memory has grown. |
| `TestInitCreatesAClusterOnce` | Weaker, and accepted. It waits for 16 healthy shards, which `init` never promised at one instant. No test shows that `init` waits for readiness. |
| `TestChangeSurvivesOneLostDisk...` | As strict. The filter lets only a transfer copy changes, which is the new mechanism, and still drops repairs. Both fail if an install omits its changes. The case of 32 leaders went with its constant. |
| The three ported tests of a stale retention | Stricter: the stale server now leads and commits. All fail if expiry trusts the cached retention. |
| `TestOperatorChecksWaitForTheChangeLog` | The reason that `/healthz` gave is deleted, because a replica copies its changes before it votes. The other assertions remain. |
| `TestDelayedCommandUndoesNoLaterOne` | As strict for the state, since it delivers every copy. It no longer demands exactly one. |
| The simulator's seeds | The mixed workload draws its seed from another stream, so a seed's run differs. The counts of seeds are unchanged. |

## The older reproduction cases

134 of the 137 scripts that reproduce the bugs of earlier releases pass. Not run were a scan's latency, the open bug of a dependent vote's locks, and the original of the large pending votes below. They ran on c5b4b46, six at a time on five cores, partly beside the whole CI. Six failed there, and passed alone on a later main;
three of them limit latency. The one with an overloaded hot object failed once more, with 18 of 15,000 updates refused at a load average of about 70. It then passed three of three runs, alternating with the servers of b69ded6.

**A pass that proved nothing.** `repeated_reads_hang_leaders.py` sends commits without a secret, which servers now refuse at once. In a copy, `encode_commit` derives the nonce as `wire.DeriveNonce` does,
and sends the secret in field 11. Its commits then succeed, and it passes, as do the two others that use that harness to commit. For a reused attempt ID, refusing the forged commit is the fix.

**Large pending votes** (`large_pending_votes_block_restart.py`). The original's coordinators must crash between a `Prepare` and its `Revoke`, and none of its attempts stays pending now. Slow links to the coordinators did not win that race either. The copy has no race:

- Each of 18 servers listens behind a proxy of frames, whose address `init` gets. With only `--advertise`, the first connections bypass the proxies.
- Once the lagging replica is down, the proxies drop each `PeerBatch` that has a decision request: field 5 within field 11, also within a relayed batch. Shard 1 keeps running.
- Coordinators each send one commit of 15 MB, and are killed, until shard 0 has eight undecided votes. The power cut and the checks are the original's.

It passed three of three runs that got past the set-up. With 141b739, shard 0 stayed unavailable, and the control with five commits passed. Three earlier runs on starved cores ended in the set-up, because the proxy needs a whole core.

A second model compared both copies with their originals. This one keeps the eight commits of 15 MB, the lagging replica, the power cut and both final checks with their timeouts. The other changes only the nonce.
It also read the second table of [wall-clock-assertions.md](wall-clock-assertions.md), but not its tests.

**Repeated IDs** (`function_repeats_identifiers.py`). The adapted copy is as strict, by reading. It keeps the 20 calls, and gives each generator its own package. The two ordinary generators must be accepted. For the others it accepts only a refusal that names the package and the cause, as the bug's entry allows.

## Tests that the cache, the checkpoints and the log's spares changed

| test | verdict |
|---|---|
| pebblestore's `isolation_test.go` | As strict, by reading. The values and the unreadable sector grew with the blocks, so a table has about as many, and every assertion is unchanged. |
| `sim/memory.go` | As strict, by reading. Each listed segment counts towards `cache_bytes`, which the same check bounds, and `checkAccounting` compares the lists' lengths. |
| The deleted test of `SortMutations` | Its merge of a sorted prefix is deleted. Without the library's sort that replaced it, at least seven tests of pebblestore fail. |
| `Maintain` in the log's crash tests | Weaker in one respect, and restored. The bounds are the same, and power cuts run with and without prepared files. But `Truncate` no longer deletes files, and no test named the goroutine that does. `TestServerMaintainsTheSparesOfItsLog` fails without it. No crash test runs `Maintain` during a write. |

`TestDamagedManifestDeletesNoTable`, `TestEmptyDirectoryRejoinsIdleCluster` and `TestFlippedBitIsRepairedFromPeers` had begun to fail at random in their set-up. Their data no longer always forced a checkpoint, which now starts at half
of the cache instead of a third. Their values grew to 320 KiB, and the last one waits for any checkpoint instead of exactly one. Nobody else has checked that change.

## Tests that the request path, the client's cache, wide attempts and elections changed

| test | verdict |
|---|---|
| `TestCacheAdmitsASampleUntilHitsPayForInvalidations` | Weaker, and restored. It had lost its transaction with a hit and a miss, so every test of the cache passed with `partialHitGain` at 0. That case is back, with a lower bound: such a hit now earns a sixteenth, by design, and 1,472 of 6,400 transactions add copies. It fails with either gain at 0. |
| frontend's `locations_test.go` and `views_test.go` | As strict. Only names and the set-up changed. They fail without the validation of a move's refusal, and without the deferred release. |
| `sim/slow_disk_election_test.go` | As strict. The expected failure keeps its scenario and limits. The new test differs only in using the default limits, and fails without the wait for a slow promise. |
| `TestAttemptWithoutACoordinatorIsRecoveredOncePerServer` | As strict for 32 objects: it counts 15 to 17 recoveries per server without the rule. For a wide attempt, every vote now starts a recovery on two shards, so the new test bounds the requests instead. |
| The log audit's exemption for a short list | As strict, by reading. The retaining shard's vote has the whole list, so "sealed everywhere" is still checked once per attempt. The audit gained the check of the indexes. |
| `spec/commit`, the dead shard | Weaker for wide attempts, as guarantees.md says. It takes a lost majority, so no promise within F failures changed. `-shards 3 -wide -retention`, which no test runs, holds in all 4,675,397 states. |
| The planted bug `delta_base_precedes_pending_writes` | Deleted with its mechanism: a replica now stores each write at once. |
| The servers that tests start | They did not poison released buffers, since they are no test binaries. They do now, and so do those of `test/race/run`. |

**Does waiting for a slow promise delay other failovers?** One of five servers took 2 s per sync. One other was killed, or two at 4 and at 8 s after that disk had recovered. With and without the wait,
30 seeds of each had the same times until every shard had a leader: 70 to 130 ms.

**A race that `test/race/run` misses.** It injects no fault, so it has no pending attempt. `test/audit` on a race build showed that the cached status shared a list with a reused vote.
`status` could then name the wrong shards. `status_outlives_its_votes.txt` tests the fix.

## Tests that watch resumption and the read before a blind write changed

| test | verdict |
|---|---|
| `TestNewLeaderReloadsOnlyItsShard`, replaced by `resumption_test.go` | As strict for the scope of a reload: a full reload after a gap fails `TestGapDuringALoadRepeatsIt`. But no test of the package failed if a reload kept the older changes of its keys or shards. `TestReloadDropsTheBacklogOfItsObjects` fails for each. |
| `TestNewLeaderRedirectsTheWatchOfAMovedObject` | As strict. It names the key instead of counting shards, and fails if a redirect counts as a departure. |
| `TestWatchesOfACongestedClientWaitAndThenResume` | As strict. Only the order of two independent watches changed. It fails without the congestion check of either kind of watch. |
| `TestBlindWritesOfLargeObjectsChangeTheirEntries` | Weaker, and restored. Without the guess, no entry was ever wrong, so it passed with `hasExpectedChanges` accepting every body that the leader had not kept. Now the front end reads wrong bodies until a refusal, and that mutation fails. |
| The planted bug `violation_follows_guess` | Deleted with its mechanism, by reading: entries are added only once every replaced body is known. Its test, `TestBlindWriteReleasesAUniqueValue`, is unchanged. |
| The simulator's `client_death` | Changed by this check, and not checked by anyone else. It also ended a call worker's ticker, which on a real server ends only with the server, so one call waited forever. It now spares a worker's tasks that have no deadline, and still closes their connection. |

**Joins under faults.** The usual seeds make 0.2 joins each. `TestJoinsUnderRandomFaults` makes 10. Its ninth seed found a live query that stopped for good, with code that b69ded6 has too: a moved object's page request was lost with its
new shard's subscription, and was not repeated. A request now counts only within its generation.

**Watches on real processes.** Five servers were upgraded from b69ded6 in 36 restarts, three in four by a kill, while 12,065 updates deleted, created and moved objects, and shifted counts. 32 watches of keys, prefixes and counters
used this Go client, that of b69ded6, and this TypeScript client. None of their 16,285 frames broke an invariant or went back, and each ended on the stored state.

## Tests that admission, the sequencer and the helper threads changed

The first five rows were run with the default maximum queue delay, as before the redesign. A verdict "by reading" had no run.

| test | verdict |
|---|---|
| `TestRefusalsAreFastAtTheStartOfAnOverload` | Its fix holds only with the option. The default has a p99 of 1,004 ms, and is expected to fail again. |
| `TestOverloadedCalls…`, `TestTenThousandCalls…` | Weaker. The default has refusals of 1,057 ms, and 1,024 ms for small calls, against a limit of 100. The first is restored as expected to fail, and stands for both. |
| `TestBurstDuringTheLossOfAServer…` | Weaker. The default fails 47 transactions. Restored as expected to fail. |
| `TestLastingOverload…` | Weaker. With timeouts of an hour the default refuses nothing, and queues 38,862. Restored as expected to fail. Its check of the empty queue also comes 1.1 s later, which was not restored. |
| `TestRefusalsEnd…` | It passes with the default too, which refuses nothing there. It needs the option to test anything. |
| The workers of the chaos test of a paused majority | Weaker, by reading: the option hides the 40-fold collapse. The model shows its cause: 2,308 of 4,000 workers are refused over 100 times in a row without a wait, and none with a sufficient maximum. Expected to fail. A delay before such a refusal would end the spinning, but also the refusals at once; it was not tried. |
| The model's check of refusal latency; the breaker, own-refusals and two-second tests | By reading, they state the new contract. A refusal may now take the maximum delay, where it had to be immediate unless the deadline was near. `TestFourTimesTheCapacity…` requires a median of 0. |
| `TestOverloadedHotObjectKeepsItsGoodput…` | Weaker in its first second, by reading: a p75 of 1 s instead of a p95 of 10 ms. Stricter in its total. Not restored; the README's row on first refusals has the same cause. |
| `…OutlastsItsLease…` | By reading, a changed contract: the long update must get `ErrTooLarge`, as the docs and the changelog say. Its commit was only expected to fail. |
| `TestWorkersThatWaitHalf…` | Stricter, by reading: up to 12 rounds of the same load. |
| The planted bug `call_batch_has_prepared_read` | Deleted although its check remains, and the tests of `txn` and `callworker` passed without that check. `TestSequenceTakesNoRunThatHasReadAPreparedValue` fails without it. |
| The helper pool and parallelism tests | By reading, they follow the new rule and have more cases. The report count went with its callback. The lost-wakeup test is new, and went from 500 rounds to 200. |
| 9295d119, e73f55f5 | As strict, by reading. The first writes more, to still force a checkpoint. The second adds a case. |
| The byte bound of 26f04ce0 | A cost bound and no fault test: 3,000 became 3,200, with the fix of a wrong result. The allocation count is unchanged. By reading. |
| `-long` `TestOverloadServerDies…` | Changed by this check, and not checked by anyone else. Over half of its burst of 40,000 now ends while the rest starts. An unlimited queue delay did not help: 19,027 were in flight, and with many clients the p99 after the overload missed its target, with 24.5 ms against 22.0, beside compilers. The burst is now 60,000, with the default delay and the same limits. Its one run passed, with 22,595 and 49,686 in flight. |
