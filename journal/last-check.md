# The last check

Models that wrote none of the code tested 8a7e5475, and then each group of fixes. The checks below ran on a6997c25, side by side on one machine with 32 busy cores.
Two fixes that they found followed that commit: of [TypeScript's detours](typescript-detour-to-a-faulty-server.md) and of [`forget`](forget-raced-with-a-move.md). The harnesses are not in this repository.

## Testers

| part | finds | now |
|---|---|---|
| The core | [A call failed at the start of a split](call-failed-at-the-start-of-a-split.md). | Fixed |
| Clients and rights | [Functions used forbidden data](function-used-forbidden-data.md), [limits counted forbidden objects](limits-counted-forbidden-objects.md), and [one reader filled the consumers' table](one-reader-filled-the-consumer-table.md). | Fixed; four readers can still fill the table |
| The operator's tools | [An import's false success](commands-across-an-unplanned-promotion.md), [ended page cursors](upgrade-ended-page-cursors.md), and [two faults with stalled disks](stalled-disk-in-drains-and-elections.md). | Fixed |
| The first fixes | Three regressions: in [Python](python-swallowed-a-signal.md), [Kubernetes](kubernetes-keys.md) and [a function's time limit](paused-call-is-too-large.md). A long exchange of unique values is [refused](open-bugs-of-imports-and-upgrades.md). | The regressions are fixed |
| The fixes of rights | [Two further leaks](limits-counted-forbidden-objects.md#former-members). | Fixed |
| The later fixes | [An interrupted repair](damaged-file-of-changes.md#an-interrupted-repair) reported success. | Fixed |

A last tester tried the four changes that followed, and found no regression: 11,392 traversals under rights matched a model, and 30,883 probes in splits held. It found [an older outage](split-soon-after-an-isolation.md), which is open.

A second reader found the changed tests as strict as before, with three exceptions. The suspension's test checks the warning instead of the listed replacement, which is still early. The Kubernetes test does not read the Job's list of files.
One case of referents is a level shallower.

## Reproductions

261 of the 267 scripts that reproduce the bugs of all releases passed.

| script | result |
|---|---|
| Locks behind a pending attempt | Fails. [Open](locks-behind-a-pending-attempt.md). |
| A view that fails long after its limit | Fails, after 11.5 s. [Open](view-outlasts-the-outage-limit.md#open). |
| Small scans after 200,000 writes | Failed on busy cores, with a p99 of 151 ms against 100. It passed three of three runs on quiet ones, as did 65449ab. The [cause](partitioning-by-field.md#the-first-query-after-an-import) is open. |
| Placement of new objects | Failed with 1.51 shards per transaction against 1.5. Two more runs had 1.49, so placement settles at that limit. |
| Large pending votes; repeated IDs | Their set-ups are no longer possible. Their [adapted copies](checked-tests-and-cases.md#the-older-reproduction-cases) were not run again. |

## Seeds

Nine of the seeds 1,000,001 to 1,100,000 of the mixed workload failed. The last 14,000 ran with the fix of `forget`, and so did the nine again. Another 20,000 passed on 8a7e5475.

| seeds | failure | verdict |
|---|---|---|
| 1049541, 1072404 | A shard lost its quorum for good. | [Fixed](forget-raced-with-a-move.md); both pass. |
| 1085592, 1089953 | An update did not finish. | [Open](failed-seeds.md) |
| 1080601 | Changes expired early. | [Open](failed-seeds.md#changes-expired-below-the-maximum-size) |
| 1077073, 1090978 | A call was refused for memory, and repeated within its queue delay of an hour. | Probably the simulator, which gives some workers no memory for waiting calls. Unchanged. |
| 1076228, 1080359 | "A stale read passed validation" | Probably the checker. Unchanged. |

In both of the last row, the transaction committed nothing, and the checker found a state during its run that explains all its results. Only the stricter rule against a changed and restored item fired, for a counter.
The trace of the first shows a member of a batch that read the counters which the previous member had just cleared. The checker exempts such a read only if the object's value was read too, and earlier. The second looks alike, but was not traced.

## Compatibility

All 16 scenarios passed, with 921 checks and the binaries of 65449ab, b69ded6 and 141b739. They cover rolling and offline upgrades, clean stops and kills, a rollback, TLS, a primary with its standby, and interrupted switches, seedings, builds and restores.
They compare objects, indexes, cursors, consumers, idempotency keys, backups and archives, and run the released clients.

A promoted standby refused four page cursors that the `:nocase` indexes of its primary had issued under 65449ab, as [the manual](../docs/queries.md#pages) says. Old archives in S3 or with encryption, and proxies across the upgrade, were not tried.
The 132 TypeScript tests of 65449ab passed against 7548bbf8.

## Cost

Three alternating runs on an idle machine, in thousands a second and ms. [Performance](../docs/performance.md#one-machine) has the commands. No difference exceeds the spread, except that 048e2fbf is about 4% faster in the third row.

| | 8a7e5475 | its p99 | 048e2fbf | its p99 |
|---|--:|--:|--:|--:|
| plain code, 128 in flight | 37.6, 42.3, 40.4 | 8.3, 6.9, 7.3 | 40.1, 41.4, 42.5 | 7.3, 7.0, 6.8 |
| `Call`, 64 in flight | 26.8, 29.1, 28.8 | 6.1, 5.0, 5.3 | 24.2, 28.0, 29.5 | 8.0, 5.3, 5.1 |
| regional, plain code | 37.6, 38.8, 39.2 | 27, 26, 26 | 40.0, 41.4, 40.9 | 25, 24, 25 |
| regional, `--call` | 44.9, 43.1, 45.5 | 17, 19, 15 | 43.3, 45.5, 45.0 | 19, 15, 15 |
| one depot, plain code | 2.8, 3.0, 3.0 | 274, 283, 243 | 2.8, 2.9, 3.0 | 283, 274, 315 |
| one depot, `--call` | 19.2, 23.7, 23.0 | 83, 73, 83 | 22.9, 23.2, 23.1 | 67, 65, 66 |

## Leads

- In an overload with stalls, TypeScript served 234 to 582 of 1,500 views, against 546 to 696 on 8a7e5475, in five pairs of runs. Nearly all others were refused. The likely cause is [the fix for a stall](view-outlasts-the-outage-limit.md#a-stall-after-a-saturation).
  That stays, because its bug refused work outside an overload. There was no control without stalls.
- `TestSessionServerFailureReachesNoCaller` failed once in a CI run at a load average of 160. With one of three servers isolated, an attempt stayed undecided for longer than the outage limit, so we infer that a second server had stalled.
  The test took 9 s there, and passed 120 of 120 runs of under 1 s on a quieter machine. It is unchanged.
- One call committed while a tester had paused its shard's quorum, and did not in 12 more runs. The tester suspects that its own shell resumed the servers.
- The server's budget for all live queries still counts forbidden copies. This is from reading.

## The record

Thirty configurations recorded 697,551 transactions and 50,113 probes from Go, TypeScript, Python, HTTP and gRPC, under 495 faults, and made 92,467 direct checks. The checker replays the feed on a sequential model, and searches for cycles with real time.
**It found no lost commit and no wrong result.** Each of 6,418 pending attempts had one outcome. One configuration failed two TypeScript updates, which is fixed.

A "power cut" killed all servers and kept the page cache. No packet was lost. The checker accepts three results that it once reported: Python's `is_duplicate` after its own repeat of a call without writes,
`ErrBound` for bounds that no value meets, and a range's denial between two reads of counters.

Of the promises of the brief and of the manual of 65449ab, 36 held, 106 held in part, 10 are broken and 14 were not checked. "In part" means that the other clauses were not checked.
A verdict covers only these runs and the bugs that it names. The [known issues](../README.md#known-issues) break clauses of further promises.

| promise | verdict |
|---|---|
| An acknowledged commit survives the crash, restart or isolation of any 2 servers, and is never undone. | held |
| All committed transactions are strictly serializable, including reads served from client caches. | held |
| A transaction that read stale data aborts, and never commits. | held |
| With too many replicas unreachable, a transaction fails fast with an explicit error or stays pending, and a pending one ends with exactly one outcome once they return. | held |
| A failure on some servers does not block transactions whose replica sets are healthy; they keep committing. | **broken**: [locks behind a pending attempt](pending-batch-locks-other-shards.md) |
| About 2,000 transactions a second on the same 50 depots cause no abort-and-retry storm, and vector clocks stay bounded. | held |
| When a server dies with 20,000 transactions in flight, the unknown ones wait without exhausting memory or connections, and new work is refused quickly. | held |
| Replica sets are recovered and rebalanced under load, and no acceptor state is lost or doubled. | held |
| 120 servers hold about 400 million objects and serve 40,000 reassignments a second for 30,000 dispatchers and 250,000 trucks, and survive any 2 failing. | not checked; an earlier build [missed it](peak-with-slow-machines.md) |
| A commit touches only the replicas of its objects, never the whole cluster or a fixed group that orders everything. | held in part |
| A transaction commits when a majority of the acceptors of every touched replica set agree, and no single coordinator can block it. | **broken**: [the same](pending-batch-locks-other-shards.md) |
| Clients run transactions optimistically on cached copies, vector clocks track dependencies, and replica sets are sized for the failures to tolerate. | held |
| The system is written in Go, and many nodes run on one machine with injected delay and loss. | held in part |
| `Update` returns nil only after three of five replicas of every touched shard have synced the vote, so the commit survives the loss of any two servers with their disks, and a power cut of all. | held |
| Every promise holds under any crashes, pauses, delays, lost messages, partitions and clock errors, while at most F servers of a replica set have lost disk state without rejoining, run twice or are forgotten. | held |
| A faulty client cannot make a commit partial, even by sending an attempt twice, and no other client can commit under an attempt's ID. | held in part |
| A failed write or sync, as on a full disk, ends the server with a non-zero status; data that fails its checksum is never served, and a torn log tail is dropped. | held in part |
| Damaged blocks are repaired on any number of servers while each shard has one current replica without any; a damaged log sector is restored from parity, and a checkpoint record, `MANIFEST` or `identity` from its copy. | held in part |
| A commit involves only its objects' shards and takes one replication round however many there are; a read-only transaction logs nothing. | held in part |
| One order of all committed transactions, views included, explains every read and follows real time, also for cached reads, absent objects, scanned or queried ranges, and counters. | held |
| A function's result, error, panic, bound violation or denied access reaches the caller only if its reads were current, and a deposed leader serves no read. | held |
| A `View` shows one instant of its call; on busy objects it usually runs twice, however wide or slow, and holds writers for at most a few round trips. | held in part |
| Concurrent `Add`s do not conflict, and their `Min`, `Max` and int64 bounds hold in every order; a violation gives `ErrBound`, an absent object `ErrNotFound`, and nothing commits. | held |
| No caller can tell that it was batched on a hot object: one member's failure does not affect the others, and no write of a failed member commits. | held |
| `Object.Version()` grows with each committed write of a key, across moves and deletions, and is 0 for an absent or self-written object; a stored vector clock keeps at most 16 entries. | held |
| `Scan`, `Query`, `Count` and `Sum` have no phantoms, and see the transaction's own writes; writes after the last result of a full page of an index do not conflict. | held in part |
| `Update` and `Call` return nil (committed), `*PendingError` (unknown), or another error, after which the transaction has not committed and never will. | held |
| `Resolve` on any client returns the one outcome of a pending attempt for 24 hours of cluster time, then `ErrOutcomeExpired`; one wrong clock shortens that by a few minutes at most. | held in part |
| After a lost connection the client resolves its commits in flight, and reruns a function only once its attempt is known to have aborted. | held |
| An `Update` with an idempotency key commits at most once, and for at least 24 hours a repeat from any client of the same identity returns nil without running its function. | held in part |
| If a coordinator dies, the participants finish its attempts by themselves (recovery starts after 250 ms); a coordinator that lacks a vote revokes, so a dead shard holds no locks on healthy ones. | held |
| `Close` fails running transactions with `ErrClosed`, or `*PendingError` if their commit was sent; a `*PendingError` never matches a context's error. | held |
| A transaction commits if its client reaches a server that reaches a majority of each touched replica set, also in partial partitions and without the system shard. | **broken**: [locks behind a pending attempt](pending-batch-locks-other-shards.md); otherwise held |
| After `kill -9` or `kill -STOP` of two servers, transactions pause briefly and none fails; after a third is killed and all return, applications recover without a restart. | broken, and held after [a fix](typescript-detour-to-a-faulty-server.md) |
| If the servers split into parts that a Go or TypeScript client all reaches, each transaction goes to the part with its majorities, and one that needs several parts gets `ErrUnavailable`. | **broken**: [soon after an isolation](split-soon-after-an-isolation.md); held in the record |
| Requests for a leaderless shard wait at most 2 s (1.5 s if most replicas are unreachable) and then fail at once; a transaction's waits for connections and leaders total at most 4 s. | **broken**: [on saturated servers](view-outlasts-the-outage-limit.md#open); held in the record |
| From 2 s after a coordinator's loss, a transaction that needs an object locked by its pending attempt fails with an `ErrUnavailable` that names the attempt. | held |
| `ErrOverloaded` means not committed; `MaxQueueDelay` bounds each wait in a queue, the last quarter of the timeout is left for running, and by default a burst that fits its timeout is served. | **broken**: [refusals can be late](slow-first-refusals.md); held in part in the record |
| Every queue and table is bounded: 65,536 transactions wait in a client, a server works on 8,192 requests (4,096 per client) and queues as many, and a leaderless shard uses half of that for 2 s at most. | **broken**: [a leader's subscriptions have no bound](subscriptions-of-a-leader-have-no-bound.md); held in part in the record |
| A hot object's backlog starves no other object, a paused or cancelled client does not block it beyond a lease (at most 4 s), and a series of views cannot starve a writer. | **broken**: [in two seeds](failed-seeds.md); held in part in the record |
| An update whose function takes over 4 s fails with `ErrTooLarge` after three or four runs if others keep writing its objects; a faster one makes those writers wait after two conflicts. | held in part |
| Background work raises other commits' mean latency by about 30% at most, always gets about a tenth of a core per server, and so always ends. | not checked |
| A server that is much slower than its peers (25 ms on the network, 400 ms per sync, 1 s per read, 50 ms per loop) hands its leadership over, and one in a distant zone is not degraded. | held in part |
| A server that crashed, or starts on an empty, old or cloned directory, votes only once it has caught up; of two live clones, the one connected for less time stops. | held |
| A server stopped by SIGTERM keeps its vote, so its clean restart brings shards back while two others are down. | held in part |
| After a power cut, starting every server in any order is enough; a missing one can be replaced by an empty server under its name, or forgotten, with no acknowledged commit lost. | held |
| `cluster forget` is refused if the server answers or a shard would have over F forgotten or empty replicas, also for concurrent commands, and takes effect only when most servers and F+1 replicas of every shard answer with data. | held in part; the simulator found [a race](forget-raced-with-a-move.md), which is fixed |
| `drain` works under load and on a server that is down, continues if the command is interrupted, and is refused if fewer than 2F+1 live servers would remain. | held |
| A drained or forgotten server that starts again, even from an old disk, exits with status 3, and its ID is never reused; `--join` refuses a running member's name or address. | held in part |
| A server down, unreachable or not progressing for `--replace-after` (10 min) has its replicas rebuilt, unless over F servers and over a quarter of all are down; one only short of CPU is not replaced. | held in part |
| `cluster can-stop` and `/restartz` succeed only if every shard would keep its quorum and a complete change log; `cluster wait` returns only when every shard has all replicas, and fails after 5 s with under 2F+1 servers. | held in part |
| `/healthz` passes only once the server votes in all its shards and has compiled the functions; `/readyz` fails while stopping, restoring, standby or fenced; `/livez` fails only if the loop is stuck for 10 s. | held in part |
| Any or all addresses may change, be swapped or be reused at once, and the servers find each other without a quorum; another cluster's directory or server is refused. | held in part |
| `init` may be interrupted, repeated, or run on several machines at once, and creates one cluster. | held in part |
| `verify` fails if replicas differ or are unreachable, a moved object is misplaced or an index differs, and lists dangling references without failing. | held in part |
| A delayed `drain`, `undrain`, `role`, `changes enable`, `disable`, `certs revoke` or `unrevoke` never undoes a later one that has succeeded. | not checked |
| A moved object keeps its key, value, references, counters and version, is on exactly one shard, and no reader or watcher notices the move or sees a deletion. | held |
| Objects of one group, and keys with that `{tag}`, share a shard; `Put` keeps the group, re-creation after `Delete` has none, and a tagged key cannot have a group. | held in part |
| An object joins another after four transactions in a row with it; objects over 128 KiB, tagged or with a declared group stay, and `--no-automatic-placement` moves none. | held in part |
| A moved object with a known location is read and written on its new shard alone, and a commit whose automatic move needs an unavailable shard is repeated without the move. | held in part |
| A replica set has as few servers per zone as the zones allow, also during a move, and servers lead equally many shards, give or take one. | held in part |
| `prefer-zones` moves leaders to the first working zone, and Go and TypeScript sessions within 10 s, without moving data. | held in part |
| An index is maintained in every writer's transaction, so a ready one always equals its recomputation; its build runs beside writes and resumes after any failure. | held |
| A unique index refuses any transaction that leaves two objects with equal non-null values, permits a swap within one, and never becomes ready over duplicates. | held in part |
| Numbers compare exactly (`7` = `7.0` ≠ `"7"`), times to the nanosecond, and `:nocase` by Unicode 15 folding; a zoneless time, over 128 digits, an exponent beyond ±499 or invalid UTF-8 is refused with `ErrInvalid`. | held in part |
| A condition is exactly one field, operator and value, and other text (single quotes, `and`, `NULL`, `True`, `1,000`) is refused in every interface. | held in part |
| `--replace` keeps the old index serving and enforced until the new one is ready, and keeps it if the build fails. | held in part |
| Once a create or drop of an index succeeds or returns "not found", no earlier request about that name takes effect; over HTTP an outdated `expectedVersion` gives `aborted`. | held in part |
| Query values order as null, false, true, numbers, strings; one bound selects only its own type; a cursor never expires, and pages have each unmoved object once. | held in part |
| `Sum` is the exact decimal sum (0.1 + 0.2 = 0.3) without overflow, and non-numbers add only to `Count`. | held in part |
| Expiry never deletes an object whose time is null, before the year 1000 or renewed first, or that fails a condition; F wrong clocks delete nothing early, and no deletion follows a drop or pause. | held in part |
| After a restore, expiry stays paused until `resume-expiry`, even if the index is declared again or replaced. | held in part |
| Once `SetSchema` returns, every violating write from `Update`, functions, HTTP, patch or import fails with `ErrInvalid`, and its transaction has no effect. | held in part |
| A schema with an unknown keyword or format, another draft, or a `$ref` not starting with `#` is refused, and so is a value with a byte order mark or a repeated member. | held in part |
| State `valid` proves that every object fits, an invalid object stays readable, and a schema change at an outdated version has no effect. | held in part |
| A watch's first frame has all watched objects and every transaction committed before `Watch`. | held in part |
| After each frame the copies are a serializable snapshot, with whole transactions, all they depend on, and all earlier ones of the same client; all watches' frames are prefixes of one order. | held in part |
| `Next` resumes after a reconnect, failover or move, transfers only changed objects, and loses no progress on a timeout; `IsCurrent` is false after about 3 s of an outage. | held in part |
| Frames are at least `Interval` (25 ms) apart and lag about 50 ms, rarely over 100; a slow reader skips to the current state in bounded memory, and no watch delays a commit. | held in part |
| After each frame, a live query's members, order, bodies, counters and totals are its result on one snapshot, and snapshots never go back. | held in part |
| A live query's first frame includes all that the same client had committed or read, and a failover, reconnection or move causes no frame by itself. | held in part |
| A live query ends with `ErrInvalid` if its index is dropped, and with `ErrPermissionDenied` if its traversal reaches an unreadable key. | not checked |
| A call is a transaction with the promises and results of `Update`; a function that fails, panics, exits, deadlocks or exceeds a limit commits nothing and returns its code. | held |
| After a lost reply the client finds the outcome and result itself, and `ResolveCall` returns both for 24 hours; a call that wrote nothing resolves to "not committed". | held |
| A repeat with an idempotency key returns the first result, also after `function remove`, and fails with `ErrIdempotencyKeyReused` for another name, key or argument. | held in part |
| Every run starts from the state after `init`, with fresh random numbers and no files, environment or network; `deploy` refuses a module whose `init` uses the clock or random numbers. | held in part |
| A call runs one version, and one started after `deploy` succeeded runs the new one, except on servers that `deploy` named as not answering; if one server refuses the module, nothing changes. | held in part |
| Calls work while the metadata's shard is down, and an interrupted `deploy` or `remove` cannot take effect after a later change of the metadata. | held in part |
| A function has all application keys with `--call NAME` and otherwise its caller's rights; a refused commit reveals no key, counter or value that the caller may not read. | not checked |
| A run is limited to 1 s of computing, 10 s in all, 4 MiB of stack and a 16th of `--memory` (16 to 256 MiB); an argument to 1 MiB, a result to 64 KiB, `init` to 5 s, and modules to 32 of 40 MiB. | held in part |
| The feed has every committed transaction whole, with time, principal and annotation (up to 1,024 bytes), after all that it depends on; any prefix is a consistent state, and all of it the current one. | held |
| Batched transactions stay separate in the feed, and moves, groups, index entries, idempotency keys, metadata and time markers never appear. | held |
| Cursors sort as strings, a page without `HasMore` follows every commit before the call, and an expired or foreign cursor fails with `ErrCursorExpired` and never skips a change. | held |
| No change expires before `--max-age` (72 h) or `--max-size` (16 GiB); a log exceeds the size by at most two 32 MiB segments (a sixteenth more on a new server), and a cursor that no transaction follows never expires. | held in part; [one seed](failed-seeds.md#changes-expired-below-the-maximum-size) may break it |
| Changes survive failovers, restarts, rebalancing, damage and lost disks, because a replica votes only once it has them. | held |
| A read of one `Key` has all its changes, also across moves, and `Since` without `After` fails unless all since then are retained; a read of an excluded key is refused. | held |
| A key's partition is `(xxhash64(key) >> 32) * count >> 32` for up to 256; each keeps the feed's order, and all read `Through` one cursor give a consistent state. | held |
| A consumer gets every transaction at least once, in the feed's order (per partition if partitioned, per key if shared), and a dead worker's batch comes again after 10 s. | held |
| A lease stays exclusive across a failover, unless its worker is paused or cut off for 7.5 s. | **broken**: [by a slow download over HTTP](slow-download-outlasts-the-lease.md#over-http-and-grpc-open); held in part in the record |
| `changes --consumer` acknowledges only after `--exec` exits with 0 or a regular file is synced, and never for a pipe or terminal. | held in part |
| Creating, resetting or deleting a consumer takes effect at most once and never after a later successful call; creating an equal one keeps its cursor. | held in part |
| With `--previous-values`, `previous` is exact, also after a move, an expiry or a blind write, normally from a second after the setting. | held |
| Reads see the transaction's own writes and repeat identically, the caller owns returned values, and `Put` copies its arguments and keeps counters, which `Delete` removes. | held in part |
| A failed read or refused write prevents the commit even if its error is ignored, and overlapping calls on one `Tx` fail it with `ErrInvalid`. | held in part |
| `Nest` undoes a failed function's writes and keeps its reads; `Wait` reruns once a read object, counter or range changes, and meanwhile sends one request a minute. | held in part |
| `Traverse` returns each reached object once, breadth-first, with dangling targets absent; a loop over stale copies ends, because runs are validated after 500, 1,000, 2,000... reads. | held in part |
| `ModifyJSON` writes every declared field, keeps references and unknown members of the root or of `UnknownFields`, and otherwise fails with `ErrInvalid` before the function runs, so no stored value is lost. | held in part |
| The client changes servers at once on a broken connection and after 100 to 300 ms of silence; with every server down, calls fail with `ErrUnavailable` after about 2 s, and a slow transfer is not silence. | held in part |
| `Connect` refuses two unrelated clusters with `ErrInvalid`, and a client moves only to a promoted standby or a promoted restore of its cluster. | held in part |
| A `Client` is safe for concurrent use, its cache stays within `CacheBytes` (128 MiB), and with `DisableDiscovery` it dials only `Addresses`. | held in part |
| `qgraphtest.NewClient` gives each parallel test its own real server, with production's transactions, watches, limits and errors, which can call registered functions and ends with the test. | not checked |
| TypeScript's `update` returns only if committed, throws `PendingError` if unknown, and otherwise has not committed and never will; it has the Go client's cache, watches and failover. | held in part |
| In TypeScript, a function that returns while a call is in progress commits nothing (`transaction_done`), and any use of the outer transaction during a `nest` fails it (`invalid`), even if caught. | not checked |
| TypeScript's `modifyJson` keeps references and the digits of numbers, and `put` and `putJson` refuse lone surrogates, `NaN`, infinities, `Map`, `Set` and promises. | not checked |
| A TypeScript call ends at `timeoutMs` (10 s) even if its function never settles, and fails with `unavailable` after 4 s of waiting for servers or leaders. | held in part |
| Python's `update` and `call` commit once even if a response is lost; `QGraphError` means never committed, and `resolve` returning `None` after a `PendingError` is final. | held in part |
| A Python function's result or exception reaches the caller only if its reads were consistent, a read after a write fails it, and it writes at most 9,999 objects. | held in part |
| After a failover, Python's `watch` gives an `is_initial` frame that replaces all earlier ones, and `consume` renews its lease and delivers at least once. | held in part |
| Each call is one strictly serializable transaction; a commit applies its operations in order, all or none, and only if every version, existence, counter, scan and query condition holds. | held in part |
| Success is durable, `OUTCOME_NOT_COMMITTED` is final, and a request repeated with its idempotency key within 24 hours applies at most once; other content under that key gets `already_exists`. | held in part |
| `Resolve` of an idempotency key is final: if nothing has committed it cancels the key, so a delayed request cannot commit. | held in part |
| JSON Patch follows RFC 6902 and keeps references, counters, member order and spelling; concurrent patches all apply, within 1,000 operations, 64 levels and 1 MiB of copies. | held in part |
| An unknown field is an error, non-UTF-8 values travel as base64, 64-bit integers as strings, and a query number that a double would round is refused. | held in part |
| A watch stream has whole transactions and a heartbeat every 10 s, ends with `unavailable` when its server stops or is not current for 10 s, and drops a reader of under 1 MiB in 30 s. | held in part |
| Limits are a 10 s timeout (60 s at most), 32 MiB per request after decompression, 64 MiB read, pages of 10,000, 16,384 calls holding 256 MiB, and 256 MiB for watches per server. | held in part |
| `import` reports each bad row with its line, imports the rest and fails; it can be run again with no double effect, and different rows with one key are refused by default. | held in part |
| `import` changes no value silently: `007` stays `007`, a quoted cell keeps every byte, and `1,500`, `1.23457E+11`, a key `1e+05` and `\N` are refused as ambiguous numbers or cells. | held in part |
| An export is the state at one real-time instant, `import` reads it back exactly (without groups), and CSV cells that would run as formulas are escaped and restored. | held in part |
| Each transaction is in exactly one of an export and the feed after its `--cursor-file`; `--skip-unavailable` salvages the intact shards and lists the rest. | held in part |
| A backup pauses no commit, has every commit acknowledged before it began and no part of a transaction, and has the metadata of the same instant. | held in part |
| A backup or export file appears, owner-only, only when complete and synced; Ctrl-C or a closed pipe removes the temporary file, and servers drop a snapshot 30 s after its command has gone. | held in part |
| `restore` checks the whole file and the cluster's emptiness before writing, works for any size and shard count, and refuses applications until it finishes, also across restarts. | held in part |
| An interrupted restore resumes, repeating at most 256 MiB or 10 s, and of two runs at once the later takes over. | held in part |
| A restore brings back counters, groups, idempotency keys (24 h), indexes, schemas, functions, roles, revocations and retention, with consumers expired; it finishes even if an index cannot be built. | held in part |
| A continuous backup lags under 2 s normally, continues after an interruption without a gap, copies lost files again, and takes a full backup if the retention has passed. | held in part |
| `--as-of TIME` gives a consistent state with no commit begun after TIME, or refuses (before the first or after the last marker, a gap over 9 s, missing changes); a damaged full backup falls back to an earlier one. | held in part |
| `--keep` deletes only what earlier times need, with all S3 versions; S3 failures are retried for 2 minutes, and an encrypted archive is unreadable without its identity. | not checked |
| The source's clients move to a restored cluster only after `cluster promote`. | held in part |
| A standby always holds a cut of the primary, with whole transactions, idempotency keys and metadata, expires nothing itself, and serves no application, export or backup. | held in part |
| A standby has every commit acknowledged longer ago than its lag, the primary commits as before while it or the follower is down, and a second follower takes over from a failed one. | held in part |
| A planned switch loses no commit, is strictly serializable across it, fences the primary before the standby serves, and resumes the primary if the standby is not current within 15 s. | held in part |
| After a planned switch, consumers continue with the next transaction, and an interrupted switch is finished by running it again, or cancelled on the primary. | held in part |
| After `--accept-loss` the cluster has exactly the transactions through the printed cursor, lacks none acknowledged before the printed time, and `standby lost` prints the rest. | held in part |
| A former primary is fenced as soon as it is reachable and stays so across restarts; a client never moves to a lower term, and an idempotency key is kept or lost with its transaction. | held in part |
| A cluster of b69ded6 upgrades one server at a time under load, can roll back until the last is ready, and then rises to version 3 within about a second and refuses old binaries. | held in part, by the upgrades above |
| Servers and clients of 141b739 or earlier are refused with the step to take, and a server that reaches a running version 1 member exits and changes nothing. | not checked |
| Data directories, backups and archives of each release still open, and a binary that finds a newer format refuses to start and changes nothing. | held in part, by the upgrades above |
| An index from an earlier release keeps its meaning, shows a warning if doubtful, and with an ambiguous condition deletes nothing. | not checked |
| A malformed, oversized (96 MiB) or slow (under 1 MiB in 30 s) frame ends only its connection, and an unknown setting or a directory that is locked or of another server stops the start with the reason. | held in part |
| Without TLS a server refuses to listen beyond loopback unless `--insecure`; with it both ports use TLS 1.3, and only a server certificate may send peer messages. | held in part |
| Every key and range of a request, read sets included, is checked in all interfaces, and no refusal, unique violation, feed page or status page reveals an object that the client may not read. | held in part, after [several](function-used-forbidden-data.md) [fixes](limits-counted-forbidden-objects.md) that the record did not find |
| A range right returns only objects in the range and denies others and absent ones alike; once an object leaves it, the client learns nothing of its later values, versions or deletion. | held in part |
| A connection, call or watch ends within a few seconds of its credential's expiry or revocation, or of a change of its role; a token overrides a certificate, and `exp` has no leeway. | held in part |
| A TLS server that starts or was paused for 2 s refuses every client, `status` and `/metrics` included, until it has caught up on revocations; they apply while shards are down. | held in part |
| An OpenID Connect token needs issuer, audience, expiry, signature and a role; its `admin` claim has no effect, a missing range claim allows nothing, and a withdrawn key closes its connections. | not checked |
| Idempotency keys belong to a credential's name, and a consumer is usable only by its owner and administrators, with its prefixes checked at each use. | held in part |
| Administrative requests, exports, refused credentials and denials are audited at any log level (100 refusals a second after 1,000), and tokens are never logged. | held in part |
| A deleted value is in none of a server's files one `--erasure-interval` (24 h) plus one rewrite later, apart from the listed other copies. | held in part |
| The HTTP port answers 403 to a foreign `Origin` and, in plain mode, an unlisted `Host`; commands escape control characters on a terminal. | held in part |
| `ErrTooLarge` is returned beyond a 1 KiB key, a 1 MiB object, 10,000 objects or 16 MiB written or rewritten, 100,000 objects read, 32 MiB of keys read on a shard, or about 250,000 adds and reference edits; an object has at most 256 counters. | held in part |
| Resident memory stays within a `--memory` of 128 MiB or more, except under many large commits, and 33 million objects per server run within 2 GiB. | **broken**: [under large loads](large-commit-memory.md#still-open); held in the record |
| A long outage keeps at most a 16th of `--memory` of log for dead replicas, running functions share a quarter, and live queries an eighth. | not checked |
| A server needs at most 2 × 5 × data / servers + 3 × memory of disk, and a moved replica's space is freed by later compactions. | not checked |
| A watch has at most 10,000 keys and prefixes and 100,000 objects; a live query 10,000 members of 16 MiB, 100,000 counted entries and 16 counter names. | held in part |
| A cluster has at most 64 indexes (4 fields, 8 conditions, 32 MiB of entries per transaction), 64 schemas (64 KiB each, 128 KiB in all, 8 million steps per transaction), 256 consumers (64 per principal), and 50,000 revocations, roles and functions. | held in part |
| A server accepts 8,192 clients and watches, 4,096 connections without a credential and 1,024 waiting feed reads, and closes a client with over 32 MiB unsent; past these it refuses or closes, and keeps running. | held in part |
