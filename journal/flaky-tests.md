# Flaky tests and their causes

## A corrupt table seemed to hang recovery

`TestFlippedBitIsRepairedFromPeers/table` stopped after "listening" in 3 of about 35 runs. The guess was a deadlock in
Pebble's Open or Close. A goroutine dump showed a busy loop instead: on a checksum mismatch Pebble 2.1.7 looks for the
flipped bit, only to name it in the error, by checksumming the block up to 327,680 times. The bit was in a checkpoint
record of 1.5 MB, so that is 515 GB of CRC.

| Option | Outcome |
|---|---|
| Turn the search off | Pebble has no option for it |
| Split large values | Not tried: it changes the format and every read |
| Verify blocks of 16 KiB or more in the file's `ReadAt` | Chosen (`pebblestore/checksum.go`). It costs a second CRC of large blocks, and relies on Pebble reading one block at a time |

## A server could not bind a port that had just been found free

The check listened on each port and closed it. A process that another goroutine forked in between held the listener until its
exec, so the server's bind failed. With a goroutine that forks in a loop, the listening probe failed in 10 of 10 runs of
`TestCheckPortsLeavesPortFreeDuringForks`. The probe now binds without listening, which conflicts with nobody.

An in-process server that restarts has the same race with its own listeners, so its test waits for the ports. That is the likely cause of the one hang of
`TestConnectionLimitSparesPeers`, which restarts a server; the hang was not reproduced.

There were also only 32 blocks of ports, and one package can run about as many clusters in parallel. There are now 160.

## Commits starved when every disk was slow

An 8 MB commit once took 40 s. The simulator reproduced it with small commits and slow syncs on all of 5 servers.

1. A campaign timed out during its own sync, and the next one deposed it. A replica now neither starts nor grants a pre-vote while it waits for a slow sync.
2. The coordinator revoked after 150 ms, and each retry added syncs. Its timeout now includes four of its own slow syncs, up to 3 s.
3. A stalled leader handed over to a server that was about to report the same stall. It now waits 50 ms.

Failures among 80 commits on 8 shards, and the mean time to the result:

| Mean sync | Before | 1 | 1 and 2 | 1, 2 and 3 |
|---|---|---|---|---|
| 150 ms | 0, 3.0 s | 0, 3.1 s | 0, 0.3 s | 0, 0.4 s |
| 300 ms | 8, 6.6 s | 0, 7.1 s | 3, 0.7 s | 0, 0.6 s |
| 500 ms | 47, 25.2 s | 52, 23.6 s | 10, 1.3 s | 2, 1.2 s |
| 800 ms | 80, 2.9 s | 80, 2.9 s | 3, 2.3 s | 3, 2.3 s |

Fixed later ([failover](failover.md#slow-disks-and-cpus)): from about 200 ms per sync, one server can pass the stall threshold while another has not. The handover then needs
three slow syncs in a row, which can exceed the 2 s after which a request fails with "no reachable leader". Commits on one shard with syncs of 500 ms
failed in 7 of 80 cases, against 8 before. `TestCommitsContinueWhenEveryDiskIsSlow` uses 120 ms, and so does not cover this.

## `TestSlowReaderIsDisconnected` is slow under the race detector

It takes 1 s, and 6 to 9 s with `-race`, of which 70% is outside Go code, in the detector. The test asks for responses at
200 MB/s whatever the server's speed. One iteration of the event loop takes up to about 400 such requests and builds all their responses
before the connection's limit of 32 MiB is checked, so a slow iteration makes the next one larger. That is the likely cause of one timeout on
an overloaded machine, which was not reproduced. Nothing was changed: an iteration is bounded by its requests, not by the bytes of its responses.

## Two live clones could fight for a long time

`TestOneOfTwoLiveClonesStops` failed once, in a run of all tests on two shared cores. The two processes took each peer's
connection from each other every few milliseconds, and neither stopped within 45 s. Commits went on. By itself the test passed 42
of 42 times, in about a second. Two fixes were tried and dropped, because each made the usual case much slower:

| tried | time until one clone stops |
|---|--:|
| nothing | 0.8 to 2 s |
| keep a connection for 500 ms against an offer from another incarnation | 15 to 45 s |
| back off from redialling after a short-lived connection | 1 to 23 s, and over 40 s in three of four series |

The guess, not confirmed, is that a clone that is kept off a connection then uses a relay, so its peers still see both.

A clone stopped only once a change of voters had replaced it, which the fight probably kept interrupting. Now a peer that
hears both tells the one with the higher incarnation to stop (`link/clones.go`). Alternation alone would not do as proof, because a dead
process's batches can arrive late: each must echo a batch that was sent after the other was first heard. The unchanged test passed 38 of 38
times on two shared cores, in 0.4 to 0.8 s apart from the runs that build the server. If the older rule stops the other clone at the same
moment, both exit, which costs a restart.

## A backup that had no reason to restart

`TestBackupUnderLoadRestoresIntoAnotherCluster` failed once in a loaded full run: it killed the second server after the pins were taken, and the backup,
which was correct, did not restart. Silence is now detected from 40 ms on, so a brief stall can leave a server without leadership, and so without a pin.
That cause is inferred: pausing the server for 150 ms beforehand gave the same failure four times in four. The test now kills a server whose status shows a
pin, and passes four times in four with that pause. Its assertions are unchanged.

## A damaged manifest that lost nothing

`TestDamagedManifestDeletesNoTable` failed about one run in seven: the server started although the last edit of both manifests was damaged. The test wrote
twice the cache's share of changes, so a second checkpoint sometimes followed. Its log was still there, the server replayed it, and all data was readable.
The test now writes seven eighths as much, which gives exactly one checkpoint, and passed 48 of 48 runs. Its assertions are unchanged.

## A pending outcome that missed the caller's deadline

`TestPendingCommitResolvesToWhatHappened` failed in 1 of 8 runs at a load average of 70: all 16 calls ended with the caller's own deadline. The
first guess, the client's circuit breaker, was wrong. The gateway answered 50 ms before the end of the timeout in the request's header, and that
margin also had to cover connecting and a round trip. A caller more than 50 ms away would never have seen a pending attempt. The margin is now a
tenth of the timeout, up to 500 ms.

No margin survives every stall, so the test now sends the same timeout of 1 s as a header and waits for the response. It requires an outcome from
all 16 calls, where it used to skip those without one. `TestCallEndsBeforeCallerDeadline` checks the margin on a fake clock.

## A wait that matched a metric's help text

`TestActiveConnectionsLeaveRoomForHealthChecksAndPeers` failed in 3 of 3 runs once metrics had help texts. It waits for `qgraph_ready 1` from a
restarted server, which `# HELP qgraph_ready 1 if …` also contains. So it killed a second server before the first could vote, which is one failure
more than the cluster tolerates. The test now matches a whole line, and no help text starts with a number, which would mislead an operator's `grep` too.

## A request that could not be decoded

`TestSecondOperationDoesNotAuthorizeAdminRequest` pairs an administrative request with every other field. It encoded the first string field,
`renew_token`, as a varint, and the server rightly closed the connection. Strings now have their own wire type. The assertions are unchanged.

## A consumer that repeated an acknowledged transaction

`TestChangeFeed/consumer` once got a transaction twice, a second after its cluster had started. An acknowledgement beyond the stored cursor is only in the
memory of one shard's leader, so a failover repeats it, as documented. That cause is inferred: the failure did not recur in 78 runs under load, but
temporary logging showed the leader dropping its consumers six times in them, with no fault injected. The test now waits until every server leads a shard. It
requires the same exact deliveries. A version that repeated the scenario after an election was withdrawn, because it reran the test until it passed.

## Commits whose outcome nobody could know

`TestTokenSourceKeepsTheConnection` and `TestClientFollowsOnlyAClusterRestoredFromItsOwn` required `ErrUnavailable` of an update around the end of
the client's only usable connection. If the commit had been sent, the client rightly reported an unknown outcome, after the whole timeout. The first
test failed twice in about ten runs on busy cores, the second once. In both, a view now meets the end of the connection, and the updates follow it.

## Large commits under the race detector

Two tests of `internal/server` timed out in their set-up, a commit of 4 MiB on one server. The earlier guess, that the crashable in-memory file system copies a file on each
sync, was a small part: its `WriteAt` extends a file by one byte at a time, and the detector checks each. The tests' file system now extends it in one write.
Ten such commits at once on overloaded cores all timed out after 45 s before, and took 9 to 14 s after.
That was not enough beside the package's other tests, so the two tests, whose subject is reads, now write the same objects one by one.

## A hangup under `nohup`

`TestInterruptedCommandsLeaveNothingBehind` failed in every run under `nohup`, because `qgraph dev` inherited the ignored `SIGHUP` and rightly kept it.
The test now handles the signal itself, so that its child starts with the default action.

## Random values that a table compressed

`TestDeletedValuesLeaveEveryFile` searches the files for three random values. If two neighbours in the index began with the same character, in about 6% of runs, the table held
neither whole, and the set-up timed out. Forcing that character failed at once. The values are now fixed.

It also failed once because an index entry was the bound of a table, which the `MANIFEST` keeps until the second restart, as security.md says. The test now
requires that of manifests, and erasure without a restart of all other files.

## Elections without a fault

A busy machine can cause an election at any time, and `TestSecuredCluster/monitor` required a ready cluster at one instant. It now waits for that, and still fails at once on a refusal.
`TestExportOfIntactShards` took the lost shards from a status in which a survivor, probably elected between the two kills, still led two of them. It now takes them from the layout, and requires the status to agree.
`TestCommitInvolvesOnlyItsCoordinatorAndReplicas` failed once because its client left a late session server. The client now knows only that server.

It failed once more on four busy cores, with a second commit by s1. The controller commits a layout when a server has been silent for about 3 s, or when it moves leaderships off an unfit one. That run's layout was
not recorded, and 120 transactions on busy cores changed none. But pausing one server for 2.5 s gave the same counters, and a pause of 3.5 s failed the test. It now reads the stored layout before and after each
transaction, and repeats a transaction during which that has changed. Its assertions are the same. With that pause it passed three of three runs, and it still fails if any other commit intervenes.

## The controller's sockets

`TestOverloadServerDiesWithManyTransactionsInFlight/few_clients` exceeded its limit of 18 more sockets in 3 of 80 runs on busy cores. It kills the controller, whose successor
opens about 9 connections that the baseline had counted for the killed server. The counts are now compared by rank, with the same limit. No run of about 200 then failed, but one
reached 18: for a moment after the kill, all servers have about 10 more sockets, which I first took for the cancelled dials of searches for a session server.
A trace of the dials showed five servers that each dialled all seven within 25 ms. That matches their surveys of votes, which all began 2 s after their start. The first
delay is now drawn from 0.2 to 2 s. The growth was 9 or more in 13 of 105 runs before, and at most 8 in 160 runs afterwards.

## An expected failure that depended on the schedule

The burst of `TestNoHealthyTransactionFailsWhileAShardLosesItsMajority` showed its open bug with 7 refusals, and with none under three other seeds, so any change of the
schedule could have made it pass. The case now also runs with 4 and with 2 clients, which gave 37 to 86 refusals under each of the four seeds. The bug counts as fixed when all three runs pass.

## A grant without copies

`TestGrantsThatExceedTheOutputQueueHaveOnlyTheKeysOfTheirCopies` once got a grant with no keys, in a run of 31 s under the race detector. If a shard does not answer within 5 s,
the front end grants the lock without copies, which is safe because the commit validates every read. That cause is inferred: 184 runs on busy cores and
pauses of the process did not show it. A stall of 5.5 s in the event loop while objects were being loaded gave the same failure in 2 of 16 runs.

The test now asks again for a lock whose grant is empty and took over 5 s, and passed 16 of 16 runs with that stall. `TestDeferredGrantHasTheKeysOfAllItsCopies` checks the keys without a clock.

## Slow readers on a starved server

`TestSlowReaderIsDisconnected` sent 800 reads a second, of 256 KiB each, until it was disconnected.
Under the race detector it failed 1 of 6 runs on busy cores. It now sends 4,000 a second, and
after twice the output queue in large reads, reads of 17 KiB. Its assertions are unchanged.

The guess that it had to reach the limit of 16,384 deferred reads was wrong: its reads share one ID, so most are not deferred, and overflow the queue.
`TestDeferralEndsForAClientThatReadsNothing` now covers that limit.

That was not enough. At a load average of about 200 on 32 cores, it failed 1 of 5 more runs, and two other tests of `internal/server` that move tens of MiB also ran out of time.
The race detector remaps its shadow memory for each large allocation. With `clear_shadow_mmap_threshold` raised, one run of the slowest tests took 10 s of system time instead of 37.
CI now sets that, and runs the package alone. Fewer parallel tests made no difference.

## The largest batch under the race detector

`TestLargestBatchIsFollowedBySmallOnes` exceeded its 20 s in three runs of CI. Its 66 MiB were 8.6 million integers, whose encoding and decoding the race detector instruments one by one.
The batch is now one byte string of that size. The timeout and the assertions are unchanged.

## One function's share of the call slots

`TestOneFunctionCannotOccupyAllCallSlots` failed in two runs of CI, when 32 of its large calls filled the server's budget of request bytes. The test is unchanged, because two replacements failed.
One waited for 33 refusals. It passed, but checked no cause, and would hang if 32 calls stayed. The other repeated each call until the limit per function refused it, and never ended.
So that limit is probably not reached before the budget of bytes is full, which would make this a bug of the server. It [was one](calls-filled-the-request-budget.md).
