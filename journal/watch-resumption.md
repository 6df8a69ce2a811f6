# Watches continue after a gap, and show changes within 100 ms

## Problem

A new leader made every watcher of its shards read them again, and a client that changed its server read everything. At the peak that is 30,000 boards of
113 objects, when the cluster is weakest. In the simulator, with 2 ms round trips, objects of 1 KB, and three objects changed during the fault:

| per board, after the death of | bodies before | bytes before | bodies after | bytes after |
|---|--:|--:|--:|--:|
| the leader (keys or a prefix) | 113 | 117,000 | 2 | 2,200 |
| the session server (keys or a prefix) | 113 | 117,000 | 2 | 2,200 |
| the session server (live query) | 113 | 121,000 | 2 | 5,400 |

A live query's failover already sent clients only the difference, but its leaders sent 114 bodies to the session server, and now send 3. The time without a frame is
unchanged for eight boards, at 110 to 680 ms, of which the test's own fault is up to 500. The gain is the load. The test is `TestWatchesContinueWithoutTransferringUnchangedObjects`.

## Options

Only the last was built.

| option | why not |
|---|---|
| The subscription carries its resolved time, and the leader sends bodies with a later version | Not exact. A version is the time of the vote on the object's shard. A write that also moves the object, or creates it in a group, can have a version below the time that its former shard had resolved. A deletion under a prefix leaves no version at all. |
| Every replica keeps the commit times of its latest changes | Exact, but every commit pays on five replicas, and the memory bounds the gap. |
| Clients read with their versions, and get only changed bodies | It saves the bytes, and keeps a request per watcher and shard. |
| The session server loads all objects, as for a live query | 700 bytes plus the body per watched object, and released clients still need a reload to notice deletions. |
| The session server knows the versions, and names the keys to read | Chosen (H11). |

Leaders already answered each movable key of a subscription with its shard, so the answer gained a version. A prefix costs one scan without contents per session server. The same
comparison serves a new leader, a link reset and a client that arrives with its versions, and bodies still travel only in ordinary reads, with their rights and load slots.
A frame names the keys *and* their directory shards. A released client ignores the keys, so it reads the shards that have a change, and no others.

Costs: an answer now reads the body, which the client's load would read next anyway. The first frame of a prefix waits for the scan. A changed object is read once per watcher, not pushed once.
Versions under prefixes have a memory limit, past which a prefix is loaded as before. A live query's range is still scanned again, once per session server. An HTTP watch
continues across a failover, but one that its reader opens again starts with all objects.

## Details that are easy to get wrong

`spec/history/resumption` has a mutation for each of the first three.

- Equal versions do not mean no change: an absent key may have been created and deleted. So no cut within the gap is shown.
- A client that is loading may have read a version that was never pushed. It repeats that load.
- The backlog of a key goes when the key is read again.
- A client's copies may be newer than its new server's clock, so the request carries the client's time (H3).
- Changes of a key that awaits its answer were dropped. With answers for keys with a tag, that would have robbed a prefix of them.

## A kill on real processes was still expensive

The reloads were expected to be most of a failover's cost. With declared groups and small objects they were not. These runs kill two of five servers under
`bench regional --groups --hot-uniform --rate 2000 --watchers 3000`, with 8 cores for the servers and 4 for the driver. Each pair alternated twice; the second pair has a later parent.

| p99 in ms | visible, whole run | unaffected reassignments, during the fault |
|---|--:|--:|
| before | 1,065, 1,065 | 483, 569 |
| with H11 | 762, 774 | 713, 807 |
| with H11, later parent | 696, 639 | 692, 602 |
| and less polling of watchers that wait for versions or a leader | 578, 524 | 680, 618 |

So boards recover sooner, and commits suffer somewhat more in that second. A profile shows the three event loops saturated. Before the last step, 22% of their time served waiting watchers, and about 34% handled subscriptions, their
answers and their pushes: 1,200 clients subscribe to 113 keys each, first on the directory shard and then on the group's. Nothing paced subscriptions, as slots pace loads.

With 8,000 watchers and one kill, the run misses about a quarter of its deadlines, before and after. The driver's 4 cores are saturated then, a seventh of them by dials that go on for seconds, and the servers use a core each.
The reproduction with 20,000 clients still fails, but it ran only on cores with a load of 40 to 120, where writes stalled before its fault, with and without this change.

## Pacing subscriptions

A session server now subscribes to 512 keys or prefixes per tick, and a leader answers as many. In the simulator, a commit during the resubscription of 200 boards takes 38 ms, against 14 with one board.

These runs kill two of five processes, under 2,000 reassignments a second and 5,000 watchers, on a busy machine:

| targets per tick | misses | p99 of visibility, s |
|---|--:|--:|
| no limit | 9,688; 1,262; 789 | 14; 2.5; 2.0 |
| 512 | 0; 66; 0; 1; 1,617 | 2.9; 3.9; 3.9; 3.5; 6.3 |
| 1,024 | 2,293; 841 | 3.8; 3.0 |

So commits gain, and boards usually recover about 1.5 s later. The last run with 512 was starved before its fault.

## Visibility

A change waited for the leader's next closed time (50 ms), its next tick, a deferred push (25 ms), the watcher's next poll (20 ms) and the default `Interval` (100 ms).
Now all leaders close at the same multiples of 50 ms, a push makes the waiting watchers due, a push is deferred by two ticks at most, and the default `Interval` is 25 ms.
Closing together is what makes the short interval cheap: a watcher of many leaders still advances only once per 50 ms.

| start of a commit to its frame | p99 before | p99 after |
|---|--:|--:|
| simulator, 2 ms round trips, 5 servers (keys; live query) | 156; 157 | 84; 79 |
| the same, 9 servers | 166; 165 | 87; 88 |
| 5 processes, `bench regional --groups --hot-uniform --rate 4000 --watchers 3000`, two alternating runs | 132, 137 | 95, 95 |

The shorter deferral by itself took the 9 servers from 97 to 87 ms. The other three changes were measured only together. On the processes, frames per commit stayed at 10.7, and
the reassignments' p99 was 15 and 28 ms before, and 33 and 30 ms after, on a busy host. The simulated board, which has 14 changes a second, gets 0.62 frames per change instead of 0.47.
Nothing was measured on 120 machines, where the p99 was 344 to 549 ms before.

Pushing from the callback of the last closed time would be wrong: changes that an executor has decided may still be queued then, with their locks already released.
A [later change](watches-at-a-new-leader.md#the-fix) saves that tick by pushing once the executors have been joined.

## Two known issues that ended

A live query whose pages take over 2.5 s now gets an empty, inconsistent frame instead of "unavailable", if all its leaders are current. Clients already treat that as not current, and stay.
The TypeScript client now has Go's limit on changes of its server after failed requests: two, and then one per 10 s.
