# What watchers cost the commits

All runs are `qgraph bench board --view-depots 1 --position-rate 0 --rate 4000 --view-rate 600 --watchers 3000` on five
local servers, unless they say otherwise.

## Reloads after a failure

With `--fault kill`, two servers die. Then 1,200 watchers reopen and read all their keys, and the others read two fifths
of theirs: over 200,000 reads at once. The remaining servers' loops stalled, clients took them for late and connected to
others, and the cluster had not recovered after 10 s.

| one run each of 7 s, on a busy machine | reassignments/s | misses | commit to visible p99 |
|---|--:|--:|--:|
| the previous release | 865 | 21,921 | 17.6 s |
| clients back off before reopening, and limit their transactions | 1,020 | 7,228 | 11.9 s |
| and a hub lets 1,024 keys load at a time | 4,004; 3,982 | 0; 0 | 1.0 s; 1.6 s |

Backoff in the client was expected to be enough. It cannot be: the first reload is the burst, and no client knows of the
others. The hub does, and already decides when a client loads. A turn ends after 100 ms, so that clients which do not
consume frames cannot block the rest. The backoff stays for watches that are lost again and again; its gain alone was not
measured. With `--fault pause --fault-duration 3s`, 93 of 36,000 reassignments were still refused.

## Frames

An active watcher gets about six frames a second at the peak rate, and each is a system call on the event loop. An idle
one sends a keepalive per second. That is the floor at the default interval. What was above it:

| waste | change | measured |
|---|---|---|
| Every leader pushed to every home server 20 times a second, in a frame of its own, and pinged to confirm | Both wait for other traffic | With 120 simulated servers and 6,000 views/s, watches added 341,000 frames/s between servers, and now add 78,000 at most |
| A change of a cached, watched object was an invalidation and then a frame | An idle watcher's invalidations travel with its frames | not by itself |
| A tick wrote all its frames at once | They are spread over the tick's flushes | not by itself |
| A tick read a map per watched shard and every decided vote: 7% of the loop | Both are skipped | gone from the profile |
| A silent stream was pinged on every tick, most of all in an overload | The failure detector pings it | no |

Spreading the frames brought a fault, which review found: a watcher could be served between a change of route and the tick
that notices it, with a load from another leader than its subscription's. `TestNoSnapshotBetweenARouteChangeAndTheNextTick` covers it.

## What remains

On an idle 32-core machine, in three alternating runs of 4 s, before the cheaper tick and the turns:

| p99 in ms | before | after |
|---|--:|--:|
| reassignments, no boards | 28.8, 11.3, 12.0 | 8.8, 8.8, 8.8 |
| with watchers only | 21.4, 18.6, 18.3 | 12.7, 14.6, 15.6 |
| with watchers and views | 85.0, 66.1, 28.3 | 37.6, 20.5, 18.3 |
| views | 127, 107, 41.0 | 26.1, 17.2, 15.8 |
| commit to visible | 193, 165, 163 | 153, 145, 156 |

So the reassign p99 still doubles, where the target allows half. The driver's garbage collections were suspected, because
3,000 clients in one process make them last 30 ms. But moving the watchers to a second driver changed nothing (23.4 against
23.6 ms, and 40.2 against 32.4, on a contended host). Each loop is about 90% busy at this load, a fifth of it in writes to
clients. Writing watch frames from another thread is the next thing to try.
