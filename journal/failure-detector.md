# One failure detector and one health score

**Problem.** Servers had two timeouts, two estimators of their own lag, and three rules for being slow ([failover](failover.md)). Loaded runs without a fault had
77 elections or 671 handovers, while two servers that really were 40 ms slow raised a view's p99 sixfold.

## The detector

`base/accrual` measures the age of an unanswered ping on a clock that stops while the process's own tick is overdue. That one clock replaces the pause threshold,
the extension by tick lag and the fixed timeout. Round trips use it too. They used to include the server's own iterations, so a saturated server
could take itself for a distant one.

The timeout is twice the longest recent delay of that link, of the server itself, or of two different peers. It was that of any link, so one slow server slowed every detection.
A silence of over 1 s was a failure, and is no sample.

To choose the constants, 21 virtual machines logged every tick gap over 50 ms and every ping over 40 ms:

- At 7,000 to 20,000 txn/s the event loops hardly stalled. The network did, for 50 to 150 ms, in episodes that were minutes apart.
- In overload the delays were the loops' own, up to 320 ms.

| timeout | runs without a fault | slowest request when servers fail |
|---|---|--:|
| 60 ms, and delays decay in 5 s | two failovers in 54 s at 7,000 txn/s, just after an overload | 266, 303 ms |
| also twice the common delay, up to 140 ms, which decays in 10 min | none in 180 s at 20,000 txn/s, with delays up to 128 ms; one in 600 s at 10,000, after a stall of 95 ms | 208 to 362 ms, in eight faults |
| also 120 ms for 10 min after any common delay over half the least timeout | none in 420 s at 10,000 txn/s, with delays up to 94 ms | not measured |

The first is 7fef938 and the second 77a1214. The third is kept. The runs did not alternate, and those machines' requests take over 200 ms now and then without any fault.
The second probably failed because a report shortens the others' timeouts, so the observer that has seen the shortest delays decides.
A long memory for all delays was not built: a bulk load would leave a timeout of 300 ms behind. The price is that a process which
stalls for over 130 ms without warning still loses its shards.

All those runs had a least timeout of 60 ms. In simulation, with a 3 ms round trip, a pause's slowest request then took up to 201 ms. It is 40 ms again, with
143 to 178 ms over eight seeds. A delay of 20 ms now suffices for the 120 ms; that change was not run on separate machines.

A killed process with a large heap closes its sockets only after the kernel has freed its memory, so it is detected like a paused one.
A watchdog process could close them earlier, but would not help with pauses or power failures. It was not built.

## The health score

The score is the round trip to the nearest peer, plus an eighth of the running sync, plus the mean tick lateness beyond 20 ms. A server is slow once that has exceeded
twice the median of its peers by 20 ms on 20 ticks. The old network rule needed four times the peers' round trip, and smoothed samples that
came every 250 ms. Now the last sample counts, and an unusual one makes the server ping all its peers at once.

| two servers 40 ms slow, 21 machines | slowest request | views' p99 before, and from 2 s later |
|---|--:|--:|
| slow after 400 ms | 688 ms | 58; 58 to 92 ms |
| after 20 ticks | 495 ms | 75; 64 to 81 ms |

The slowest request misses 200 ms: a transaction with five round trips through such a server takes that long before anything can be known.
Without a fault, servers were outliers for up to 100 ms, so the threshold cannot be much lower.
With the 400 ms rule, at 1.5 times the capacity, a saturated server still became slow about every 30 s.

## Timeouts and constants

Elections and replication had seven timeouts in milliseconds. They now have two, as multiples of a tick plus the link's round trip, with one retransmission timeout.
Multiplying the whole retransmission timeout and sync was tried first. By calculation, one stall of 400 ms then made a follower wait 3.6 s, so they count once.
The coordinator's and recovery's timeouts are unchanged.

A promise now tells the candidate where the acceptor's log ends. That saves two round trips when the quorum includes a follower that gets entries late.

The servers' constants for detection, health, elections, routes, relays and clones fell from 45 to 29. Without the eight for relays and clones, now seven, that is 37 to 22.

## Loss

With 1% of every machine's packets lost for 14 s, the p99 per two seconds was 57 to 74 ms, against 59 to 68 before, with no suspicion. The kernel had the 5 ms retransmission timeout.
