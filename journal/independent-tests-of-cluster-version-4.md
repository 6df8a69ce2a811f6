# Independent tests of the fixes since 65449ab

Twelve model-run testers, none of whom wrote the code, ran unchanged programs as separate processes on one shared machine. Three tested the code before the fixes, five the fixes, and four the fixes of those finds.
Every one found something. Each find has its own file.

| part | finds | what held |
|---|--:|---|
| The core, against a record of requests | 2 | 380,857 Go, call and HTTP transactions under 274 faults, with wrong server clocks, live clones and mixed versions; 138,648 through TypeScript and Python; 8,464 pending attempts with one outcome each |
| Clients | 2 | Over 300,000 random transactions against a model, with 168 faults |
| Operator's tools | 5 | About 385,000 checked commits through a standby, a consumer and an archive under faults; 27 drains, wipes and forgets; 92 variants of imports |
| Fixes of indexes, rights and call budgets | 4 | Migrations from both releases under load and kills; the replacement of an authority failed none of 246 writes |
| Fixes of values and leaks | 5 | 2,364 traversals and 1,631 live frames beside an alternating writer; stricter schemas through an upgrade, a restore and a switch |
| Fixes of standbys | 4 | Three upgrades of a pair under load; 180,000 checked commits; 71 rounds of concurrent, paused or killed promotions |
| Fixes of connectors | 6 | 6,524 paged updates from forked Python clients; 37,195 requests of 65449ab's clients across an upgrade |
| Fixes of backups and recipes | 3 | Archives of 65449ab under `--keep`; 50 kills during checkpoints; 112 damaged manifests; the manual's other recipes that write data, except those for installing and for changed addresses |
| Second fixes of clients | 5 | 891 cases of `ModifyJSON` against 65449ab; 2,387 Python commits with paused servers and signals |
| Second fixes of operator's tools | 5 | 22 rounds of racing promotions, and 48 random ones among three clusters |
| Third fixes | 4 | About 250,000 commits through failed reloads of HAProxy; no change of metadata applied to the wrong cluster |
| Fourth fixes | 5 | Promises of zone.js, of a subclass and of another realm; a lost response during a switch, with the former primary's addresses first |

The fixes of the last tester's finds were checked only with that tester's scripts and their own tests.

**Changed tests.** The testers judged each existing test that a fix had changed. Three were weaker, and were restored or tightened: the inputs of `ModifyJSON`'s property test, the consumers of two archives, and the late report of an isolation.
Three tests of `ModifyJSON` keep other fixtures, because its promise has changed. The expected failure of small feed pages now has one seed instead of two.

## Tests without their fixes

These tests had never been seen to fail. A model that wrote none of them undid the essential lines of each fix, one at a time, and ran each test once. Each passes with its fix.

| tests | failed without | passed without, and what fails now |
|---|---|---|
| `TestCallsInProgressLeaveRoom…` | the calls' own budget; a client's share | A function's share, and marking a request as a call of its function. The new `TestCallsOfManyClientsLeaveRoomForAnotherFunction` sends requests from six sessions. |
| `TestRemovedAuthorityEndsItsConnections` | the check; the signer of a token, of a certificate, and of a link | |
| `TestRightsOfAnIsolatedServerExpire` | the time limit; the invalidation | The server's report of its isolation. The new `TestIsolatedServerStopsAcceptingTokens` takes over 30 s. |
| `TestOnlyItsCallerAnd…` | the stored hash; the denial | |
| The index package's tests of the migration and of folding | the folding; the refusal of queries; the migration; the stop of an expiry; the suspension in a restore; the room in a full registry; a standby's former encoding; the defect of a condition; the refusal of a unique index | |
| `TestRollingUpgradeMigratesIndexes`, from 65449ab | the folding; the servers' migration | The continuation of a live query, probably because the last restart had reopened it. The watcher now keeps to the first server. |
| `TestCommandLoadsItsAuthorityOnce` | the kept configuration | The follower's reload. `TestFollowerReadsItsCertificateForEachConnection` is new. |
| `TestRefusalOfAChangeIsDefiniteOnlyFromAPrimary` | the read of the layout | The cases of a fenced and of a silent cluster, which it now has |
| `completion.test.ts` | the rule for promises; the reading by descriptors | |
| `TestRenameKeepsSumsAndRangeRightsAtEachStep` | keeping the summed member; keeping the range's member | It repeats the recipe's steps, so it cannot notice an edit of the manual's list. That stays. |
| The board's `depots_tls.test.ts` | the depot in the link; a page that asks only for its own token; a head office without the admin right | |
| `TestRollingUpgradeOfSwitchedClustersRaisesTheirCursors` | the jump; the cursor's text; the refusal of a switch to version 3 | |
| The unit tests of cursors, jumps, the age of changes and page cursors | the cursor's text; both conversions of time; the index's hash | |
| `TestPageCursorContinuesAfterASwitch`, `TestArchiveContinuesAcross…`, and the wait for an index in Go and TypeScript | the index's hash; the archive's guard; the comparison of clusters | |
| `TestLagIgnoresTheJumpOfAPromotion` | | The conversion of the lag, because no large jump lay within it. It now adds one. |
| The gateway's tests of page versions | the next position of a scan and of a query; the exception below version 4 | |
| `TestConditionalTransactionsAreSerializable` | the next position | |
| The tests of deferred work in TypeScript and Python | the check in `update`, in the handler and in TypeScript's `nest`; the walk of containers | |

## The reproduction cases

On 45022b98, all 42 cases of 65449ab's losses, wrong answers and leaks passed, that of the request budget included. So did 10,000 new seeds of the simulator's mixed workload.

- The case of the restarted seeding needs a seeding that lasts over 4 s. On an idle machine its set-up fails, with 65449ab too; it passed on two cores. A copy with three times the objects fails with 65449ab, and passes now.
- The case of the abandoned promotion sends SIGINT, so it cannot run as a background job of a script.

Of the 171 older cases, run while the last fixes were being made, 167 passed, one of them on a second run after a failed build. As in 65449ab, a pending batch still locks a healthy shard, new objects are not placed well enough, and two set-ups no longer work.

## Leads that nobody has followed

- A TypeScript live traversal was once still stale 6 s after its load had stopped, on starved cores. It did not recur in about 1,000 tries.
- A jump of a server's monotonic clock gave running calls `ErrTooLarge`. Small background commits waited 2 to 8 s beside commits of 6 MB at `--memory 384MiB`.
- One of 13 clones still ran beside its original.
- `cluster promote` of 65449ab counts terms, so a standby that it promotes may get cursors below its lost primary's.
- After a switch and a switch back no backup consumer remains, so nothing shows that the backup has exited.
- Not tested: calls on helper threads, gRPC and range rights under faults, clients' clocks, a standby with TLS during a seeding, and the upgrade of a standby in mid-seeding.
