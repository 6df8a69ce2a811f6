# Promises that became weaker after 65449ab

A model that wrote none of the changes compared the README, `docs/guarantees.md` and `docs/limits.md` with those of 65449ab and with the brief.
A weaker text stays only if the former one was impossible or contradicted itself. The README's four promises are unchanged.

## Restored, because the weaker text hid a bug

| former text | weaker text | why it is a bug | test, expected to fail |
|---|---|---|---|
| `--memory` is a limit of resident memory. | A soft limit | The runbook of 65449ab said "soft" too. But each known excess has a [cause](large-commit-memory.md#still-open) that can be [fixed](slow-clients-blocked-others.md#still-open), and the brief demands bounded memory. | The README's rows on memory |
| With two servers stopped, no transaction fails. | Unless the other three are overloaded | A load beyond the capacity is refused with or without a failure, so that needs no exception here. The recorded failures were [below the capacity](peak-with-slow-machines.md#results), or [late](view-outlasts-the-outage-limit.md#open). | `TestClientKeepsTheLimitOfASaturatedServerThatSuddenlySlowsDown`; none for 120 machines |
| Waits for connections and leaders end after 4 s in all. | About 4 s, and 2 s more for the last request | The server adds the longest wait for a lock, because it cannot tell that from a silent leader. The leader could report it. Queues and downloads never were such waits, so that remark stays. | `TestSilentLeaderDoesNotExtendTheLeaderTimeout` |
| Promise 5's exception is inherent in atomic commit, and a wide attempt has a further one. | The sentence on wide attempts was deleted, so the inherent exception covered them. | The [fix](commit-on-thousands-of-shards.md#a-live-coordinator-releases-the-locks-again) needs a live coordinator. Without one, a participant asks only the retaining shard, although another could abort the attempt. In 200 of 200 seeds it stayed locked, and in none if the attempt was not wide. | `TestWideAttemptReleasesItsLocksIfAHealthyShardCanAbortIt` |
| Promise 5 also excepted transactions that were queued on a hot object. | The same | The brief has no such exception, and [it is not inherent](locks-behind-a-pending-attempt.md). The text now calls it a bug. | `TestPendingBatchLocksNoShardThatSharesNoTransactionWithTheLostOne` |
| None | A saturated session server limits all of a client's transactions. | It [breaks promise 5](slow-server-limits-all-transactions.md#limits). The sentence is deleted. | `TestSaturatedSessionServerWithMostRequestsLimitsNoOther` |
| Any second of an archive can be read. | A time at which every shard was available | No archive can read a time before its start, or one that the clocks passed twice. But b69ded6 restored times within an outage, from [clocks that could be wrong](time-markers.md#the-rule), and nothing shows that markers must stop then. | `TestMarkerIsCommittedWhileAnotherShardIsDown` |
| A cursor that no transaction follows does not expire; any other may, once it is old. | The same in other words | Both excused the [expiry for a time marker](changes-as-replica-state.md). A cursor may now expire only with a change that follows it. | `TestExpiredTimeMarkerEndsNoCursor` |

No fix was tried for the three bugs that are new in this list: the further 2 s, the wide attempt and the markers.

## Kept

| former text | present text | why |
|---|---|---|
| Every call after a successful `deploy` runs the new version. | Except on a server that the command names as not answering | The manual of 65449ab had that exception, and only the help lacked it. A majority that is cut off [must keep serving, and cannot know](rights-of-a-cut-off-server.md). The command could report a failure if the silent servers hold a shard's majority. That would change no call's version, and fail every deployment during a shard's outage. |
| Without the system shard, only rebalancing waits. | Administration and expiry wait too, and a consumer needs every shard. | Five other pages of 65449ab said so. The brief's promise is about transactions, and is unchanged. |
| The exception needs a coordinator that fails before it can revoke. | One that fails, or is so slow that recovery has sealed all healthy shards | Both mean that the seals precede the revocation. No server can tell a slow coordinator from a dead one, and the model has always had this exemption (`isSealedOut`). |
| An emptied cluster that gets its own backup keeps its clients. | With empty data directories, they wait for its promotion. | `init` draws a new ID, so it looks like a drill's copy, which [must take no client](explicit-promotion.md). |
| A client runs 64 transactions or more, and a burst that fits its timeout is served. | 16 at first; shorter waits after a second of refusals | The recorded [cost of a fix](slow-first-refusals.md). The README lists the pool that it refuses as a bug. |

## The limits

| entry | verdict |
|---|---|
| Overload with long timeouts | **A bug, moved to the README.** No rule serves every growing pool and also refuses every overload early. But the brief demands only the second, and b69ded6 passed the test. |
| A new replica copies its changes before it votes. | **A bug, moved to the README.** It is the cost of a fix for lost changes. [The journal](changes-as-replica-state.md#how-a-replica-gets-its-changes) rejects one way to vote first, and does not show that none is safe. `TestShardCommitsBeforeAnEmptiedServerHasCopiedItsChanges` shows it. |
| A paused worker loses its lease. | A limit. The cluster cannot tell a paused worker from a dead one, so it must give the batch to another or stop for ever. Only the target of the handler's effects can refuse a late one, by its cursor. The manual of 65449ab said so too. A worker that is still downloading after a failover is not paused, so that case was a bug, and is [fixed](slow-download-outlasts-the-lease.md#after-a-failover). |
| An update of over 4 s fails on a busy object. | A limit. It can commit only if all other writers wait for that long, so [some bound is needed](updates-that-outlast-their-lease.md), and the error is explicit. |
| [Package-level variables](package-level-counters.md), [`ModifyJSON`](modify-json-unread-values.md), [a `nest` in a browser](timer-of-a-failed-nest.md) | Each file shows that no exact rule exists. They give wrong results, so the README lists them too. |
| The outages that have no fix, and former replica sets | Limits. Each row links to its argument. |
| The rates of hot objects, hot ranges and one consumer | Limits of speed, which break no promise. Only that of [hot objects](turns-on-hot-objects.md#what-stands-in-the-way) has an argument that it cannot rise. |
| Sizes, queries, shards, placement, the standby and security | Missing features, or stated choices |

## The model of wide attempts

The same model compared the change a8ff148e of `spec/commit` with the code, by reading. It ran the wide configuration, which holds in all 1,553,793 states, and both new mutations, which violate `dead-shard`.

| the model | the code | verdict |
|---|---|---|
| `needsConfirmation` retains a record until the coordinator knows the outcome. | Until its `Decide` arrives | The code retains for longer, so the model covers it, with the exception below. |
| `listDelayedDecides` | `awaitsRetainingShard`; a `Decide` is answered only once its entry is chosen. | They agree. Only the retaining shard's recovery can seal, so no other sends a first commit. |
| `concludeFrom` needs the index of every vote. | `advanceRecovery`; `skipExpiredParticipant` keeps the row. | They agree. |
| `HasOutlastedRetention` exempts `dead-shard`. | A record lasts 24 hours. | It exempts no other property, and is set only when a record that is still needed is dropped. |
| A retained abort answers *aborted*. | Aborts now move to storage too. | A leader of 65449ab also reads a stored record's flag, so mixed versions give no false commit. |

Nothing affects safety. Three gaps have affected the release of locks:

- A record was confirmed by any run's coordinator. That is [fixed](second-run-ended-a-retention.md). The wide model is checked with one run only.
- A leader of 65449ab retains no such record, so the fix is complete only after the upgrade.
- `dead-shard` presumes a live coordinator, so no property shows the wide attempt's bug above.
