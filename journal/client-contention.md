# Reservations on several objects, and holds of wide views

## Deadlocks between reservations

A test that incremented two objects, half of the time in the opposite order, did not finish 400
transactions in a minute. Each transaction had one reservation and queued for the other, until one
expired. A retried transaction gets a longer reservation, so the waits grew to 250 ms.

Acquiring in key order at the client was rejected without building it. A function may read its keys one
by one, and a client with a cold cache does not know which keys are hot.

Chosen: wound-wait at the leader. Queues are ordered by age. A request from a transaction that has, or
asks for, another reservation takes the object from a younger holder at once. If the client did not know,
the leader does the same after 10 ms. Reservations are advisory, so the loser only fails validation.

32 clients, each transaction on two random objects, 3 servers, one run of 2 s each. The machine was
busy: the single-object case, which this change does not affect, varied from 548 to 1,098 txn/s.

| objects, reads | before: txn/s (attempts) | after |
|---|--:|--:|
| 2, one by one | 3 (10.3) | 488 (2.12) |
| 2, `GetMany` | 422 (1.07) | 744 (1.03) |
| 8, one by one | 26 (3.65) | 1,021 (2.06) |
| 8, `GetMany` | 165 (1.48) | 1,020 (2.62) |
| 8, `GetMany`, no cache | 614 (1.17) | 523 (1.28) |

## Wide views against writers

`qgraph bench board --fleet tiny` collapsed on a busy machine: 166 attempts per reassignment, against
1.2 without views. The simulator reproduces it without CPU noise: 50 groups of 111 objects, 1,000 writes
a second of one root and three members, 50 views a second of 1 to 7 groups, 2 ms per message and sync.
Runs of 2 or 3 simulated seconds, one seed; times in ms.

| policy for views | writes: p99 (attempts) | views: p50, p99 (attempts) |
|---|--:|--:|
| no views | 60 (1.07) | |
| never hold | 59 (1.09) | 749, over 3,000 (25) |
| hold everything after 1 conflict | 557 (4.28) | 149, 1,738 (8.9) |
| ... after 3 conflicts | 621 (4.33) | 203, 2,132 (10.1) |
| hold only keys that were stale, everything after 4 conflicts | 563 (4.08) | 187, 1,916 (9.3) |
| date a hold back by twice its length | 285 (2.55) | 85, 1,510 (4.8) |
| align every hold | 70 (1.23) | 168, 476 (2.0) |
| align from the second hold, period 1 to 2 times its length | 103 (1.50) | 70, 574 (2.6) |
| **align from the second hold, period 2 to 4 times** | 96 (1.46) | 76, 639 (2.5) |

The first guess, that views hold too early or too much, was wrong: those rows are no better. At 0.5 ms,
holding everything at once even has the best p99 (24 ms, against 26 to 71). The trouble is feedback. A
refused writer keeps its priority, so it is older than the next view and defeats that hold, and the
view holds again.

Aligning holds to multiples of cluster time makes them overlap, and leaves gaps in which refused
writers finish. It needs no server change. The first hold stays immediate, so a healthy cluster pays
nothing. With 25 groups and 4 ms, where the writers alone saturate the roots, the chosen period still
finished 99% of views within 3 s (1,885 ms), and the shorter one did not.

`TestWideViewsAndWritersDoNotStarveEachOther` keeps this workload. Reads at a past commit time would remove
the conflict altogether, but need old versions at the leaders and a replacement for S8.

The collapse is not permanent. At 0.5 ms, after one second's arrivals were released at once, writes were
back to their normal latency within about 0.5 s. But alignment does not add capacity: on a machine so
busy that a reassignment alone took 300 ms, `qgraph bench board` still collapsed.
