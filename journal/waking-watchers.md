# Waking watchers instead of polling them

**Problem.** On 120 machines, 30,000 watchers took 6.4 to 8.1 s to open, and a change took about 80 ms to reach them at the median, although a commit took 10. About 1,600 watchers a second reloaded,
probably because their sessions moved. So the time of an opening is also part of the changes' p99.

## Where the time went

On five local servers, a connection took about 0.15 ms of elapsed time, the watch's request 2 ms, and the first frame 90 to 130 ms. An opening cost the driver 1.7 ms of CPU, with its view and connection, in a flat profile.
So it waited. A session server served its watchers only at ticks, each waiting watcher after any push, and one that waited for versions every 20 ms.

## Decision

What a watcher waits for wakes it: a change, an answer, a load slot, or the resolved time of the one shard that limits its frontier. A flush serves four woken watchers, and the next tick spreads the rest as before.
Load slots go to watchers in their order of arrival. A Go client's watchers reopen as soon as its session moves. Before, the next frame woke them, and that change then waited for the whole opening.

The simulator's means for watches of 113 keys on nine servers, in ms, each row on top of the previous one:

| | first frame | change | change during a move |
|---|--:|--:|--:|
| before | 124 | 52 | 152 |
| subscribe to a new shard without a tick | 100 | 55 | 134 |
| wake watchers | 85 | 46 | 106 |
| reopen at the move | 84 | 47 | 73 |
| [leaders answer without a tick](opening-a-watch-of-a-group.md) | 52 | 41 | 47 |

`qgraph bench regional --rate 3000 --view-rate 300 --watchers 1250`, on five servers and eight cores, without and with the waking, alternately:

| ms | without | with |
|---|--:|--:|
| commit to visible, p50 | 39, 38, 41 | 32, 29, 30 |
| commit to visible, p99 | 99, 98, 109 | 96, 94, 92 |
| reassignments, p99 | 10.4, 9.0, 52 | 13.8, 6.9, 9.8 |
| all watchers open | 1,600, 1,720, 1,370 | 1,420, 1,800, 1,590 |

The opening did not change there. The driver's own CPU time was twice the elapsed time.

**Wrong guess:** that the driver's 64 concurrent openings, or the servers' load slots, were the limit. With 256 or all at once, 1,250 watchers took 2.7 to 4.4 s on four cores, against 2.3 to 3.0. Both stay as they were.

**Not built.** A moving client could use its old watch until the new one has a frame. That needs an order of the two servers' cuts, which frames do not carry. The TypeScript client still reopens at its next frame or report.

## Tests

`scheduling_test.go` in package `watch`, and the simulator's `TestSessionServerAddsNoTicksToTheDelayOfFrames`.
