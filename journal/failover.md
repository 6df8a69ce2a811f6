# Where the time of a failover goes

## Problem

Two silent servers stalled transactions for 380 to 660 ms, and raised the p99 of the others to about 300 ms. On 120 machines
a kill cost 222 ms. `TestTwoFailuresStallTransactionsBriefly` reproduces both in simulated time: 11 servers, a 3 ms round trip,
3,000 txn/s, and a p50 of 28 ms without faults.

## Changes, each on top of the previous

The slowest transaction, over seeds 1 to 6, in ms:

| change | kill | pause | p99 with the pause |
|---|--:|--:|--:|
| before | 229-459 | 356-467 | 287-322 |
| adaptive timeout and shared suspicions | 111-467 | 175-228 | 126-146 |
| a new leader recovers a vote at once if its coordinator is suspected | 105-467 | 182-227 | 126-146 |
| an acceptor answers a refused pre-vote again when it loses the leader too | 105-467 | 175-190 | 117-129 |
| a resolver polls after 10 ms instead of 50 | 80-389 | 155-189 | 118-125 |
| a vote that is chosen after its coordinator failed is recovered at once too | 73-109 | 155-189 | 118-125 |
| two round trips in the timeout instead of four (and unrelated work) | 84-104 | 146-193 | 107-117 |
| a replica's turn to campaign advances when the one before it fails too | 74-91 | 139-163 | 104-112 |

The kill's tail was not an election at all, which was the first guess. A link's failure started recovery only for votes that were
already chosen, and the others waited 250 ms.

Sharing suspicions gains nothing in this table (171-213 ms without it), because 11 servers are nearly all replication peers.
Of 120 servers only 12 are, and the rest would wait 200 ms for a failed coordinator; `TestSuspicionReachesAServerThatExpectsNoReply`
covers that.

## The timeout

It is twice the longest recent delay of a ping on any link, or of the server's own ticks, between 40 and 200 ms. A server that answers
after it was suspected restores 200 ms, which decays to 40 in about 12 s. A busy link is pinged after a quarter of the timeout,
and a server whose ping is that late gets no commit to coordinate.

Counting votes among the observers was considered and not built: the pre-vote already needs a majority of them, and one
server's wrong suspicion only revokes attempts that were stalled anyway. A report is likewise no verdict. It shortens the receiver's
own timeout, so one broken link cannot condemn a server.

The first version kept the shortcuts while the timeout was at its maximum. With 15 servers on one core that caused 8 to 10 suspicions
in three of six runs, where the old code had at most one. They are now off at the maximum, so that the rule there is the old one.
That did not end such suspicions (see the last table).

## Clients

A short timeout in the client would discard its cache after every lost packet, and an idle client has no distribution to adapt to.
So a client whose ping is late asks a second server, which lists the unresponsive ones in each batch, and leaves only if the two agree.
Without that it waits as before. The TypeScript client's read through a paused home server took 183 ms in one run; its timeout is 2 s.

A server that is cut off from its peers still answers pings, and a client heeded its advice to move only on the home connection. Calls on
a direct connection waited the full 2 s for leaders. That connection is now closed. In two runs of `qgraph chaos --faults one-way-partition`
each, with 15 to 19 faults, the longest stall fell from 2.04 and 2.13 s to 0.34 and 0.31 s.

## Real processes

`qgraph bench reassign --servers 15 --rate 2000 --fault F --fault-at 2s --duration 4s`, on 8 cores, alternately, three runs each.
The two builds differ only in the changes above, apart from the last, and in the Go client. In ms:

| fault | stall before | after | others' p99 during it, before | after | their p99 without it |
|---|--:|--:|--:|--:|--:|
| pause | 377-383 | 112-141 | 55-328 | 40-45 | 27-32 |
| cut | 383-479 | 106-164 | 317-330 | 41-60 | 25-44, once 303 |
| kill | 66-85 | 61-95 | 25-29 | 25-33 | 22-37 |

A trace of a pause: the first suspicion 51 ms after the last message, half of the 136 new leaders at 70 ms, the last at 99 ms.

The others' p99 still rises on 15 servers. The likely cause is that about four in five of their commits need an outside coordinator, and one
in seven of those is a failed server until it is noticed. On 120 servers that is 16% and one in 60.

With 60 servers on those 8 cores at 1,000 txn/s, against the previous release, so with other work included (the first pause shared the machine):

| fault | stall before | after | others' p99 without and during the fault, before | after |
|---|--:|--:|--:|--:|
| pause | 1,044, 514, 549 | 210, 161, 106 | 311/430, 109/123, 83/101 | 62/61, 55/45, 46/46 |
| kill | 293, 268, 191 | 199, 166, 126 | 108/97, 90/123, 109/82 | 52/49, 60/61, 44/47 |

So the others keep their p99 there. A kill misses 100 ms on that saturated machine. These changes were not measured on separate machines.

## Loss

With `--loss 0.01 --latency 0.25ms` at 2,000 txn/s there was no suspicion and no election, and the p99 was 27 ms. That relies on the
5 ms retransmission timeout of Linux 6.15.

With the emulator forced to an older kernel's 200 ms, that load collapses. Before these changes it had a p50 of 1.5 s and no error, and with
them 1.8 to 2.0 s and a few dozen `ErrUnavailable` from the 4 s limit. With client admission too, two thirds were refused as overloaded.
The emulator stalls a stream for a whole timeout at every loss, where TCP repairs a busy one within a few round trips, so this is an upper bound.
Real loss on such a kernel was not measured. `TestOnePercentPacketLossFailsNoTransaction` shows the collapse in the simulator, with the same model.

## Slow disks and CPUs

A handover helps only if the successor is faster. Pings now carry the sender's sync latency and the lag of its ticks, and a server
asks to be relieved only if its own are four times those of most peers. Two servers that both lag also wait longer for each other.

With syncs of 250 or 500 ms on every disk, 55 of 80 simulated runs had an election or refused a commit, and now none has
(`TestLeadershipStaysWhenEveryDiskIsVerySlow`).

Elections in 15 s with all servers on one core (`--concurrency 256 --fleet tiny --hot-fraction 0`), three runs:

| | 15 servers | 30 servers | errors with 30 |
|---|--:|--:|--:|
| before | 379, 0, 0 | 2,050, 1,666, 2,024 | 27, 4, 10 |
| all changes but the tick lag | 0, 250, 285 | 488, 707, 535 | 0, 0, 0 |
| all | 0, 126, 139 | 314, 330, 439 | 0, 0, 1 |

"Before" also lacks other work that saves CPU, so only the last two rows isolate a change. With 15 servers it is no better than before:
about once in 15 s all others suspect one server, whose shards then move away and back. With 60 servers on 8 cores, and with 5
saturated ones, there was no suspicion.

## With the real client in the simulator

The simulator now runs `client/connpool`, so home servers fail too, and the probes of the progress phase run in every scenario of the generator. The slowest transaction of
`TestTwoFailuresStallTransactionsBriefly`, over seeds 1 to 12, in ms:

| | kill | pause | pause, behind proxies |
|---|--:|--:|--:|
| before | 57-105 | 133-163 | 134-315 |
| with both changes below | 67-96 | 136-165 | 140-177 |

- The 315 ms were an advisory lock that a paused server was still acquiring. It lasted for its 250 ms, and a granted lease lasts up to 4 s. A leader now ends the locks of a server that it suspects.
  That may be the cause of the 918 ms on 120 machines, where hot depots queue all the time; it was not measured there.
- The 105 ms were a rerun that read its objects again after its attempt was aborted. It now keeps them.

With half of 1,500 txn/s on hot depots and a 2 ms round trip, eight seeds gave at most 56 ms for kills, 128 for pauses and 167 for cuts.
On contended machines the detector waits for 120 ms, so 200 ms remains out of reach there.

An attempt's allowance of up to 30 s also postponed the fast failure on its locks after its coordinator was lost, and exceeded the 5 s for which a front end waited for a forwarded commit.
The loss now ends the allowance, and the front end's timeout includes it.

The scenario with only one-way links had failed in 1 seed of 800. With the real client it passed 4,400 seeds. Nothing was changed for it, so its cause may only be rarer.
