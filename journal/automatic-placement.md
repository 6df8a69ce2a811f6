# Automatic placement

## Problem

`bench regional` commits on 4.0 shards with plain code, and on about 1.2 with declared groups. An unchanged program should get that gain,
and a program without locality should pay nothing.

## Where the state is

A front end sees whole transactions, but only its share of each object's, and no groups. A leader sees all of an object's transactions, but
only its own part of each. So a front end samples, asks the leaders, decides, and stores two candidates per object in their memory.
A trace simulation had suggested 3 bytes stored with each object. That needs the groups in every commit, also without locality, and views
cannot update it. The price of memory is that a failover or an eviction costs each object one or two more transactions.

Sampling is one in 128, and each sample that finds locality pays for 32 more. A repeat in two consecutive transactions does not count:
under `reassign` every shipment meets its truck twice, when it is loaded and unloaded.

## Policies

- **Repeat and read** (d6e509a) won the trace simulation. A written object moves after four transactions in a row with the same largest
  other group, and an unwritten one joins any group with three members.
- **Scores**, which is in use, weighs a transaction by the group's members in it, so a shipment needs one transaction instead of four.
- **Scores with elements** also moves the referents that refer back to a container.

Shards per commit of `bench regional --fleet tiny --rate 1500 --settle --settle-timeout 31s`, one run each on a busy machine:

| policy | 8 s | 14 s | 20 s | afterwards | moves |
|---|--:|--:|--:|--:|--:|
| repeat and read | 3.10 | 1.73 | 1.45 | 1.48 | 15,700 |
| scores | 2.87 | 2.34 | 1.47 | 1.30 | 18,788 |
| scores with elements | 2.92 | 1.79 | 1.48 | 1.27 | 21,088 |
| repeat and read, `--view-rate 50` | 2.23 | 1.39 | 1.19 | 1.16 | 22,710 |
| scores with elements, `--view-rate 50` | 2.07 | 1.34 | 1.23 | 1.14 | 27,330 |

Repeat and read is as fast at first and moves less, but without views it stays near 1.5, because a shipment that has changed depot is
remote for four more transactions. On the default fleet, scores alone (5a11f45) reached 2.0 after 200,000 commits and 1.5 after 300,000.
With elements that took 130,000 and 190,000. They ended at 1.22 and 1.24.

`reassign` and `hot` made no move in 20 s. `reassign` sampled 6% of 60,000 commits, a third of them with the initial credits.

## Elements follow at once

A shipment that had changed depot stayed behind until a transaction found it there. That transaction read through two redirects and committed on two shards,
and it was one in ten. The transfer itself shows the change: it links the shipment both ways to a container in another group. The shipment now moves after that commit,
if its old group has three members in the transaction and the container has a group, so `reassign` still moves nothing.

`bench regional --fleet tiny --rate 2500 --clients 8 --hot-uniform --settle --settle-timeout 30s`, one run each on a busy machine:

| | shards per commit | below 1.4 after | samples per commit | moves per commit | `Prepare`s per commit |
|---|--:|--:|--:|--:|--:|
| before | 1.25 | 18 s | 0.23 | 0.10 | 1.74 |
| after | 1.18 | 16 s | 0.17 | 0.13 | 1.72 |

The cost is a move of each element that is never used again. The moves that views added at the peak (900 to 5,200 a second) were no oscillation: 40,000
reassignments a second transfer 4,000 shipments and 40 trucks of nine objects, and without views the large fleet had not yet met most of them again.
That is 1.1 moves per extra shard, so the budget rose from 1 to 1.25.

## Each part on 20 servers

`bench regional --servers 20` with plain code and 256 in flight, at 40abde7. All processes shared 32 cores of a contended host; three alternating runs of 1.5 to 2 s.
Placement went below 1.5 shards per commit after 10 to 14 s and about 200,000 commits. While it moved objects, no 2 s had fewer than 10,000 commits a second, which is about the rate of the first.

| | clients | txn/s, thousands | p99 ms | client CPU us | requests | redirects |
|---|--:|--:|--:|--:|--:|--:|
| 141b739 | 64 | 11.0, 13.5, 16.0 | 330 to 344 | 477 to 531 | | |
| after 20 s, at 1.20 to 1.24 shards | 64 | 27.0, 28.3, 29.4 | 25 to 31 | 273 to 286 | 2.3 | 0.34 to 0.45 |
| the same cluster | 8 | 26.1, 30.7, 25.1 | 25 to 29 | 262 to 274 | 2.2 | 0.28 |
| ... without referents | 8 | 24.8, 26.5, 24.1 | 28 to 29 | 324 to 326 | 3.2 | 0.36 |
| ... without the client's table of hints | 8 | 25.2, 26.8, 25.4 | 27 to 29 | 278 to 283 | 2.1 | 0.52 |
| ... through the home server | 8 | 24.0, 31.0, 31.1 | 21 to 26 | 150 to 161 | 2.1 | 0.23 |

On loopback a round trip costs almost nothing, so placement is nearly the whole gain. A client with 32 transactions in flight is even better off with its home server's
batches. Routing stays, because it saves two of five round trips on a real network.

## What failed

- **Rates do not identify the hot object of a batch.** Every truck is in most attempts, so trucks joined each other and the depot moved twice.
  The key of the advisory lock now decides.
- **Many small moves around a hot object.** Each fails a batch: 57 attempts raised the p99 of a cold start at 2,000 transactions a second
  from 206-257 ms to 307. Companions now collect for 750 ms and move together, for 225-260 ms.
- **One attempt for the companions of all hot objects.** Under overload some lock always refused it, and 12 s moved 900 objects. Each has its own now.
- **A move that preempts any advisory lock** cost a function of 500 ms a whole run. It now preempts a long lease only after waiting a second.
- **Backing off only when the server sheds load.** On 20 four-core machines at 20,000 transactions a second, clients refused 18% at a commit
  latency of 55 ms, while 24,000 objects a second still moved. The rate now follows the commit latency over its baseline.
- **One sampling rate.** A hot depot's transactions are sampled more often than others, which makes their repeats look consecutive. Each class
  has its own weight, and a long gap clears a score.

## Limits

- `board` reassigns at random and views depots, so objects keep following the views. After 70 s on the tiny fleet at a tenth of the default
  rate, that was 1.4 moves per reassignment. Messages fell by 43% and CPU was equal, but stale hints raised a view's p50 from 22 to 31 ms.
  `TestPlacementDoesNotSlowViewsOfChangingGroups` is expected to fail. Random pairs that leave the viewed groups as they are moved nothing after a warm-up.
- Groups have no size limit and are never split. Only a shard's load stops their growth.
- Objects that are created together and used once or twice gain nothing.
