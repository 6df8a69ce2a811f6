# A verdict on each promise

A model that wrote none of the code listed the promises of the brief, the README and `docs/guarantees.md`. It recorded what clients sent and got back while servers failed under load, and checked each record.
Servers were separate processes on one machine, and clients used only public interfaces. The machine was shared and often starved, so no latency here is a measurement.

## Method

The main checker runs random updates, views, calls, queries, watches and exports from Go, TypeScript and gRPC clients. It replays the change feed on a sequential model, which must explain every result, also each error.
It then compares a second read of the feed, three kinds of consumer, each key's history, 25 states of a continuous backup, and a restore. *Exclusions* has no backup. The checker is not in this repository. Each scenario has 40 s of load.

| scenario | faults |
|---|---|
| mixed, hot | Kills, pauses, partitions, broken client connections, empty and old disks, joins and drains. In *hot*, 95% of the updates write two objects. |
| helpers | Mostly calls, on a build that always uses its helper threads and poisons freed buffers. |
| power | Each server has its own ext4 image, which is shut down without a flush. Cuts hit one or all servers, also during recovery and after a clean stop. F is 0, 1 and 2, with and without direct I/O. |
| clocks | The wall clocks of two of five servers jump by up to 400 days, either way. The build's `time.Now` adds an offset from a file. |
| zones, sessions | One of three zones is killed, wiped, paused or cut off, or the servers split, for 7 s. Probes of every Go and TypeScript client must commit within 5 s. |
| damage | Bytes of one server's tables are flipped, while another copies its shards onto an empty disk. |
| overload | 3,000 workers with a maximum queue delay of 20 ms, beside kills and partitions. |
| exclusions | Prefixes are excluded from the feed and retained again, while readers page through single keys' histories. |
| standbys | Five standbys of one server follow the load. They and their followers are killed and paused. Each is then promoted, and must equal the feed through its cursor. |
| upgrade | Servers of b69ded6 are upgraded one by one, with and without faults. The clients, commands and compiled function are those of b69ded6. |

`test/audit` adds real-time order, TLS, rights, and progress per shard. A second checker searches for a serial order of small groups of Go and HTTP transactions.

**Can it fail?** A build that never syncs its log lost commits in *power*. A file that was written without a sync was empty after each cut.

## Verdicts

These are of 7f7a50ca; later fixes were not checked, apart from the one below. The scenarios had about 42,000 commits, 9,800 pending attempts, 210 faults and 67 power cuts of a server.
The two audits had 74,000 calls and 16 faults. Most scenarios also ran on two or three earlier commits. No run had a lost commit or a wrong answer.

| promise | verdict | checked by |
|---|---|---|
| 1. An acknowledged commit is never undone | held | every scenario, and the audit |
| 2. Strict serializability, cached reads included | held | every scenario; real-time order by the audit and the second checker |
| 3. A stale read aborts | held | the same |
| 4. One outcome, and any other error is definite | held | every scenario, with each pending attempt resolved |
| 4. Without a majority, a transaction fails fast or is pending | held | the audit; the slowest error took 2.7 s |
| 5. Healthy replica sets keep committing | held | the audit's probes, zones and sessions; the longest stall was 1.7 s |
| 5. No call on healthy shards fails | held; broken on starved cores | None of 45,181 failed. On earlier commits, with nine servers on four shared cores, 9 of 25,484 did; those examined were calls on hot objects, refused as overloaded. |
| An idempotency key commits once, also after a restore | held | every scenario, and the audit |
| Watches, live queries, exports, the feed and archives show prefixes of one order | held | the same |
| Consumers get every change, in the order of the feed, the partition or the key | held | every scenario |
| A key's history is complete, or the read fails | held | every scenario; exclusions |
| Indexes are exact, unique ones admit one object, and nothing expires early | held | every scenario; clocks |
| Wrong wall clocks change no transaction's result | held | clocks |
| A minority of wrong clocks does not affect `--as-of` | **broken**, fixed in 33a0ef69 | clocks |
| Damaged blocks are repaired, and never served | held | damage |
| A refusal under overload is definite | held | overload: 120,000 refusals |
| A credential has only its rights | held | the audit |
| A promoted standby is a prefix of the primary's feed | held | 15 promotions in standbys; `test/standby` |
| A stalled `cluster promote` undoes nothing, and one cluster serves | held | 13 rounds paused one or two commands at random, across up to three later promotions |
| A b69ded6 cluster upgrades under load, and its clients and functions keep working | held | upgrade, with Go and TypeScript; the tests with `-release-binary` |
| Data directories and backups of 141b739 and b69ded6 open whole, and archives of b69ded6 | held | Five released servers wrote 36,000 objects and were killed. The exports are equal. |
| Outcomes last 24 hours; clocks that run at a wrong rate; torn sectors; a disk's volatile cache | not checked | Only the simulator has these. |
| Background work raises latency by 30% at most; the times of refusals | not checked | |
| OpenID Connect, erasure, schemas, the Python client | not checked | They have only their own tests here. |

## The one fault

With a fast clock on one server of three, and another server down for 4 s, a [time marker](time-markers.md) took the fast clock's time. `--as-of` then refused every time up to that one as ambiguous, and offered cursors.
Three servers showed that with an offset of a day, and no longer do with the fix (`TestMinorityOfWallClocksCannotNarrowAnInterval`). One further run of *clocks* passed.

The late changes to promotions, queues of hot objects, elections, calls and the budget of large commits were also read, without a find. The tests in `test/standby/fence_test.go` are as strict as the two that they replace: they demand the fence itself.

## The reproduction cases

Of the 171 scripts that reproduce the bugs of earlier releases, 163 passed on 7f7a50ca, up to 15 at a time. Four more passed when they ran alone. None shows a regression that could be told from the machine's noise.

| case | result |
|---|---|
| A slow view beside writers; a write of a widely read object | Missed their limits on latency beside other work, and passed alone. The second also missed its limit in five of six runs of b69ded6. |
| 32 concurrent views of 16 MB | Failed as unavailable beside other work, like the [open bug](large-view-on-starved-cores.md), and passed alone. |
| A reused attempt ID | Could not read its objects within 20 s beside other work, and passed alone. |
| Small scans after a bulk write | **Fails:** a p99 of 257 and 318 ms, against 100. b69ded6 had 145 to 435 ms in five runs, and passed a sixth. |
| The locks of a dependent vote | **Fails:** an open bug (`TestInheritedDependentVoteDoesNotWaitForAnotherShard`). |
| Placement of new objects | It failed with 1.6 shards per transaction, and [now reaches the floor](cold-start.md#new-objects) of 1.5. |
| Large pending votes | Obsolete: its attempts no longer stay pending. The [adapted copy](checked-tests-and-cases.md#the-older-reproduction-cases) was not run. |

Five of the passes are adapted copies, which nobody else has checked. Three derive their commits' nonces, one deploys each generator of IDs as its own package, and one runs `cluster prefer-zones` and waits 5 s longer.

## Mistakes in the checker

- It took the refusal of an `--as-of` time for a violation. Repeated power cuts had left no time marker for 40 s, and the manual names that case.
- Its TypeScript client had not connected before the first power cut.
- One test with the released binary lost a port to another program, and passed in its own network namespace.
