# Movable objects

Hashing spread a reassignment over 20 servers. Objects can now live on the shard of a group (P1 to P7 in the design). This entry
covers what had to keep working when they move. Timings are from a shared 32-core machine with a load average of about 70, so
only their ratios mean much.

## Versions grow across shards

The first design had a version name the shard and log index of the last write. That needs a second number for `Object.Version()`,
which must grow. We use the microsecond of the vote instead, and a move keeps it. Caches and watches then order two copies from
different shards by one comparison.

I expected the model to pass unchanged with that rule. It failed: a creation in a group got its vote on the target *before* a
concurrent deletion of the old object, so the new body had the old version, and a stale read validated. The model's creation was
blind. The server's is not: it reads the absence at the directory first, the reply carries the directory's commit clock, and
the read is validated. So that read is a safety rule. With it the model holds in 8.2 million states, and removing it is a mutation.

## Watches

| option | consequence |
|---|---|
| The client loads a moved key again | Each move costs a round trip to the client and a new resolved time, during which no frame is consistent. A watch whose keys move every 100 ms would get none. Not built. |
| The target keeps recent changes of arrived objects | Every write on every shard pays, watched or not. Not built. |
| **The home server subscribes on the new shard, which answers with the body** | No client changes, so released clients follow moves too. |

The answer travels among the pushed changes, so nothing has to order it with them. It raises the watcher's floor, because writes between
the move and the answer were skipped. If the body still has the version that the move kept, there were none, and the floor stays.

Two details were easy to miss. The new shard's last resolved time does not account for the new key's locks, so the frontier waits for
the next one. And a watcher's load is never validated, so it must go to the subscribed shard: any other hint could reach a deposed leader
that still has the body. A bug planted in that rule survived 400 seeds of the simulator, so it rests on this argument. My first version also applied it
before the subscription was answered, which would have sent all reads of the key to a dead directory shard.

## A dispatcher needs no read

I assumed that storing a watch's frames in the cache was enough, and the cache hit rate agreed. But a transaction rereads a cached
copy if another read's vector clock is past it on the same shard, which in a group is nearly always so. Those rereads count as hits.

`TestDispatchersOfOneGroupNeedNoRead`: five watching clients, 40 objects, a transaction on four of them every 300 ms; two seeds.

| | transactions, of 50, with a read or a rerun |
|---|--:|
| frames fill the cache | 42, 39 |
| no refresh by clock within groups | 41, 42 |
| both | 0, 0 |

`qgraph bench regional --fleet tiny --shards 64 --groups --dispatchers --watchers 1000 --transfer-fraction 0 --truck-transfer-fraction 0 --rate 200`
had 30% cache hits before and 81% after, in one run each. Frames lag by 50 ms or more, so a change by another dispatcher within that time still costs a read.

## Loading into groups

An object in a group writes two shards, and with 1,024 shards few objects share both. A batch of one directory shard therefore had
about as many participants as objects. Now the directory shards form 16 blocks, and a batch takes up to 1,024 objects of one block whose
groups are on adjacent shards. Also, installing a body and writing a forwarding record used to count as deletions, so concurrent
batches invalidated each other's reads of absent keys. Only the cases that S7 needs count now.

`qgraph bench regional --steps load`, 227,000 objects on five servers, thousands of objects a second, alternating runs:

| | run 1 | run 2 | run 3 |
|---|--:|--:|--:|
| with groups, batches by directory shard (`7fea2e5`) | 28 | 31 | 41 |
| with groups, batches by block | 48 | 46 | 62 |
| ... and fewer deletions | 68 | 75 | 101 |
| without groups (`7fea2e5`) | 180 | 207 | 301 |
| without groups, afterwards | 137 | 187 | 225 |

The later builds also have other changes, such as automatic placement. Without those and without groups, four more pairs gave 176 to 216 before and 107 to 217 after.

Loading with groups stays slower: it reads each key first, writes two items, and needs two log entries per shard instead of one.

## Checking P1

`verify` needs one instant, because objects move while it runs. It takes a snapshot of forwarding records and placed keys only. A table of
unmatched keys could grow to all moved objects, so both sides are added to 65,536 cells by exclusive or. A cell with one unmatched item still names its key.

## Faults that review found

- A move with an `Add` checked the bounds on the target, against counters from an unconfirmed read. A deposed leader could cause a wrong `ErrBound`.
- A faulty client could name one key in two parts, which routing then joined into two writes of that key in one vote.
- A server's cached location sent blind writes to a dead shard that the object had left.
- `Wait` lost its subscription in a move, and fell back to polling.
- The TypeScript cache compared versions with log indexes, so it stopped storing reads of an object once that had been invalidated.
