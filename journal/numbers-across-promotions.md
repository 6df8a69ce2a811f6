# Numbers of one cluster that were used in another

**Found by** two model-run tests of 65449ab.

## How it showed

After a planned switch, without any fault:

- Cursors fell in one of the two directions, so the manual's rule for duplicates dropped every later change (10 of 30). A key's version fell from 19 to 4.9 million.
- An outdated `schema set --expected-version` applied, and a repeated `createindex` brought back a dropped expiring index.
- 1,251 of 3,200 invalid updates of a hot object passed a schema, because the client's prefixes had the other cluster's catalog version.
- A page cursor was refused, and `import` panicked in a cluster with fewer shards.

The cause is the same each time: a standby copies objects, and counts everything else from 0.

## Every number that crosses a promotion

"Any promotion" is a switch, an unplanned one, a fenced cluster brought back, or a promoted restore.

| number | in 65449ab | now | test in `test/standby`, unless named |
|---|---|---|---|
| commit time | each cluster's run time | grows across any promotion (H13) | the next two rows |
| feed cursor | sorted by a random cluster ID | grows; is refused as a position in another cluster | `TestCursorsAndVersionsGrowAcrossSwitches`, `…ExceedThoseOfLostCommits`, e2e `TestRollingUpgradeOfSwitchedClustersRaisesTheirCursors` |
| object version | fell | each write exceeds all earlier ones; a copy has at least the version of its write | the same |
| lag, age of changes | | measured without the jumps | `TestLagIgnoresTheJumpOfAPromotion`, `TestAgeOfChangesIgnoresJumpsOfTheCommitClock` |
| version in an HTTP condition or watch | has the cluster's ID | unchanged: refused | |
| a client's highest commit time, cache, routes | kept per cluster ID | unchanged | |
| version of indexes or schemas | counted from 0 | jumps with the term, which outdates all earlier ones | `TestOutdatedRequestsDoNotApplyAfterAPromotion` |
| dropped names of indexes and consumers | forgotten | taken over by a standby, and by a restore | the same |
| version of consumers | has the ID over HTTP, but not in Go | continues above the source's, and outdates them | the same, for names only |
| catalog version in a client's prefixes | equal by counting | a cluster with ancestors mixes its ID in, so released clients are safe too | `TestPrefixesOfTheFormerPrimaryAreReplaced` |
| index ID in a page cursor | refused | replaced by a hash of the definition | `TestPageCursorContinuesAfterASwitch`, `TestCursorBelongsToTheDefinitionOfItsIndex` |
| index ID in a wait or a repeated drop | taken for another index | the response has the cluster's ID, and the call fails as unavailable | `TestWaitForAnIndexEndsInAnotherCluster`, `scripted.test.ts` |
| version of the metadata and functions | each cluster's own | a session or command sends all copies of a change to one cluster | `TestSuccessorDoesNotMakeTheRefusalOfAFunctionChangeDefinite`, for a command |
| shard number in a load | indexed the other cluster's routes | is a hint, and is ignored beyond the shard count | `TestImportContinuesInAClusterWithFewerShards` |
| shard count of a transaction, call, snapshot or watch | each is tied to a cluster ID | unchanged: fails as unavailable | |
| attempt ID | has the cluster's ID | unchanged: `Resolve` fails | |
| lease of a consumer | random | unchanged | |
| date of an idempotency record | renewed in the standby's cluster time | unchanged, because cluster time does not jump | |
| vector clock | log positions | unchanged; only shown, and documented as local | |
| term | wall time, or above all known ones | unchanged (R3) | |

## Options for cursors and versions

None of the rejected ones was built.

| option | why not |
|---|---|
| The term before the cluster ID | Orders cursors, but not versions. A fenced cluster that is brought back keeps its feed, so the text of an old transaction would change, or depend on a table in the layout, which one server may not have yet. |
| Raise cluster time | Expires every idempotency record, outcome and retained change at once. |
| Raise only the commit clock | It then advances by a microsecond a vote, so nothing expires and watches never look stalled. |
| An offset that clients add to versions | Needs every client, and released ones would disagree with the feed. |
| Jump by a fixed margin above the last known time | The margins of promotions that a backup or a standby has missed add up, and then it is too low. |
| Store the primary's versions in the standby | Best for readers, but the protocol compares versions with its own times in deltas, watches and moves. |
| **Jump the clock's base to a floor that grows with wall time, and put the time first in later cursors** | Chosen. A cursor's text is a function of its position, and no client changes. |

The controller adds the jump to whichever edit of the layout first finds a term without one. That one call covers every kind of promotion, and the upgrade of a cluster that
has switched under 65449ab.

A wrong guess: that released commands would only fail to parse the new cursors. They also *format* one, for a snapshot's cut, and that text sorts before the feed's.
A released `cluster promote` would have taken its standby for complete, and a released archive would have put a full backup before changes that it contains.
So a cluster that has jumped refuses their snapshots.

A second one: that a note was enough for released readers of an archive. A model-run test of this fix showed that `restore --as-of latest` of 65449ab ignores names
that start with `w`, and so restored the state before the jump (10 of 20 objects) with the exit status 0. The writer now first stores a file that such a reader refuses
(`TestArchiveContinuesAcrossAJumpOfTheCommitClock`).

The tests in `test/standby` failed on the commit before the fix, except that of the lag, which guards the fix itself. It and the other tests
[fail with their lines undone](independent-tests-of-cluster-version-4.md#tests-without-their-fixes), the lag's only since it was strengthened. A patched simulator passed 600 seeds,
half of which started with a jump, with 186 further jumps at changes of the layout. That patch is not kept.

## What remains

- Lost commits are ordered by wall clocks, as terms are. If the command's clock is wrong by over three quarters of the time since the last promotion, a lost commit may have a higher cursor than a new one.
  Kept commits need no clock. `TestPromotionWithASlowClockExceedsTheTimesOfLostCommits` is expected to fail.
  No rule is exact. A restore has the same backup and the same clock reading whether the primary stopped at that backup, or ran for years after it and the clock is slow. So it jumps equally far in both cases,
  and a version has only 53 bits for all jumps. A fixed margin, or also the servers' clocks, would make the case rarer; neither was built.
- An object that a standby copied under 65449ab keeps its low version until its next write. After a switch and a switch back, an unwritten object has its first version again.
  `TestVersionOfAnUnwrittenObjectDoesNotFallAfterASwitchBack` is expected to fail.
  **An attempt, undone:** seed the former primary after each switch, which is one line in `followSuccessor`. That test then passes. But a seeding first deletes every object, so after each switch the only other site
  has no copy and cannot be promoted. With 200,000 objects it was current after 4.5 s instead of 1.2 s, in one run each, and that grows with the data. This is worse than the bug, since no version falls below that of its object's last write.
  Rewriting the objects in place would keep the copy, but is a new background task, for which a switch back would have to wait.
- An unplanned promotion of a standby that still has cluster version 3 jumps only with its upgrade. A planned switch is refused until then.
- A page cursor from before cluster version 4 has the index's ID, so another cluster refuses it. For a rebuilt index, see [the upgrade](upgrade-ended-page-cursors.md).
- A backup of 65449ab has no dropped names of indexes.

## Cost

- Formats: see [cursors](../docs/formats.md#change-log). Versions of a cluster that has jumped have 15 or 16 digits, below 2^53, and take 7 or 8 bytes as varints instead of 4 to 7.
- `standby follow`, `backup`, `export` and `cluster promote` of 65449ab fail against such a cluster, and its `restore` and `export` refuse that cluster's archive.
- A vote reads the last jump: 4 to 5 ns, with 0, 1 or 64 jumps. A later cursor took 330 ns to format, and an earlier one 229 ns, in one run on a shared machine.
- A request about indexes reads the registry once more in a promoted cluster, and a commit there has up to 9 more bytes if there is an index or a schema. Neither was timed.
