# A watch of a group does not visit each key's directory

## Problem

A board watches about 113 keys of one group. Its session server subscribed to each on its directory shard, was redirected, and left that shard again. On 120 servers, an opening thus
needed most of them, and waited for the slowest. Each step also waited for a tick.

## Options

| option | result |
|---|---|
| The client sends its hints | Not built. It has none before its first load, and the load follows the subscription (P5). |
| Only the server's location cache | It lacks a depot that the server has never read. It is still used first. |
| Locate one key, and guess for the others | Not built. That key's directory may be slow, or the key may have left the group. |
| Locate four keys whose directories have different leaders, and guess once two agree | Chosen. |

A wrong guess costs one more redirect per key. If the guessed shard loses its leader first, the key goes to its directory; at first it stalled its watches, as a model-run review suspected. A watch of more than eight keys without groups pays four reads and one round trip.

The session server also attaches a shard as soon as it has a target there, and the leader answers in the same iteration.

## Results

| | before | after |
|---|--:|--:|
| simulator: shards on which a board subscribes | those of its directories, and the group's | the group's |
| simulator, 2 ms round trips, 20 keys: mean time until the last answer, with and without the waits for ticks | 34 ms | 9 ms |
| 16 processes on four cores, 1,000 boards beside 2.4 million watched keys: time to open all | 2.3 s | 1.5 s, 1.3 s |
| the same: servers' CPU time per board | 7 ms | 4 ms, 3 ms |

The runs on processes include the [leader's changes](watches-at-a-new-leader.md). The machine was busy, and the commits that followed had a worst p99 of 13 ms before, and of 30 and 141 ms after. That was not traced.

## Tests

`TestWatchOfOneGroupDoesNotVisitTheDirectories` in package `watch`. In the simulator, `TestWatchOfAGroupOpensBesideASlowDirectory` and `TestSubscriptionIsAnsweredWithoutWaitingForATick`.
