# Independent test of range rights, schemas, JSON Patch and the Python client

Each run had three server processes with F = 1 and 4 or 8 shards. "Under faults" means that a server was killed and restarted, or paused, every 2 to 6 s.
The load generators were temporary. Each fix has a regression test.

## Found and fixed

| find | before | after |
|---|---|---|
| A traversal subscribed to readable objects that a leader had reached through a hidden one, also with prefix rights. Their invalidations revealed its references. | The client of `TestRangeRights/invalidations` got one. | If a leader has passed such an object, only the requested items count. |
| `uniqueItems` took quadratic time within the budget of steps, because the library's hash omits signs. | 3,000 arrays of ±1, 95 KB, missed a deadline of 10 s. Other numbers took 0.1 s. | The keyword has its own, linear check: 0.17 s at the limit of steps. |
| Long member names counted no steps. | 1.1 s for one value | 0.02 s |
| With `"$schema"` of draft-07, later keywords such as `dependentRequired` were accepted and ignored. | A violating value committed. | The document is read as draft 2020-12. Other drafts are refused. |
| A `$ref` to a place such as `#/x-a` skipped the check of keywords and formats. | A misspelt keyword was accepted. | Each target is checked. |
| Each `move` of a patch could descend 64 more levels, and scan the value as often. | 140 operations on 900 KB took 35 s. | It is refused after 128 levels. |
| In Python, a signal handler's exception during a commit passed for a definite failure. | 30 of 30 such commits had succeeded. | `PendingError` |
| In Python, an object that left the range failed the transaction with a denial. | At a read, a validation and a commit | A rerun. One case remains in the client's README. |

## Verdicts

| promise | verdict | evidence |
|---|---|---|
| No hidden body or counter, and right results: Go | Held | 75 s under faults with 1,719 swaps of depots, some with moves. 4,471 views and updates had paged queries, traversals, counters, sums and a hot object. The indexes were plain, partitioned, and on a case-folded array. |
| The same: live queries and their resumption | Held | Six kinds in that run. Each of 5,032 frames had the invariant count and sum, and the last states were current. |
| The same: HTTP and gRPC | Held | In that run, about 8,200 HTTP responses, with `allCounters`, failed conditions and patches. gRPC: only `Get`, 3,793 times. |
| The same: TypeScript | Held | 60 s under faults: 9,438 transactions and three live queries. |
| No hidden change in an invalidation | Broken, fixed | Above. Wake-ups and the grants of locks were checked only by reading the code. |
| A deletion looks like a transfer | Held | 16 loops validated an absence during 30 deletions and 30 transfers. None succeeded. |
| Claims are only data | Held | 26 claims against 23 objects, by key and by query: empty, null, nested, large numbers, long strings, NUL. |
| Renewed tokens, changed claims and roles, replaced indexes | Held | Open live queries followed the new rights, or ended with an error. |
| The feed, a key's history and exports need a prefix right | Held | Denied, also for a key in the range. So previous values are out of reach; they were not requested separately. |
| No write violates a schema in force | Held, except for draft-07 | 927 changes of a schema in 60 s under faults, beside 18,000 commits: hot objects, large values, moves with counters, and patches. In 124 rounds under faults, no batch of calls passed a forbidden intermediate value. Imports were not run under faults. |
| Validation is bounded in time | Broken, fixed | Above. 13 further shapes now take at most 0.35 s. The race detector found nothing in 2,996 checks beside 85 changes. |
| Python: any exception but `PendingError` means not committed | Broken for signals, fixed | Otherwise it held with TLS: 24,681 outcomes in 100 s, with one or two servers killed or paused, tokens of 2 s and timeouts from 50 ms. 59 were pending, and resolved rightly. |
| JSON Patch | Broken in cost, fixed | The semantics were reviewed against RFC 6902, without a find. |
| The demo's sign-in | Held | Its endpoint refuses a foreign origin or host, and a depot with quotes. Its browser tests pass. Any local user can get the head office's token, as its README says. |

## Changed tests

None of the board's three changed tests is weaker. The two windows' moves now overlap for certain, under the same assertions. The double click's test ignores only requests
that name no server, such as that for the token. The outage's test has two more assertions.
