# Confirming a ballot per link instead of per shard

**Problem.** A read-only transaction has each leader confirm its ballot with a quorum (S8). A 100-object
view touches about 95 of 1024 shards. At 6,000 views a second that is 570,000 confirmations, and with an
empty `Accept` and its reply for each of four acceptors, up to 4.6 million messages a second: nearly three
times the 1.7 million of the commits. Batching per shard hardly helps, because each shard sees one
validation every 2 ms.

**Choice.** Turn the question round. An acceptor tells the previous leader when it promises a higher
ballot, on the same ordered link. Silence then is the confirmation, for all shards at once, and the leader
only needs the echo of a batch that it sent after the request arrived. Every batch carries that echo.

It is only right if the notice cannot be lost unseen, which took three rules:

- Batches are numbered by the protocol, not trusted to TCP. A gap is a reset at the receiver before it
  handles anything later, and a reset voids the confirmation for every shard until the acceptor
  acknowledges again.
- An acknowledgement that waited for a sync is dropped if the promise has risen since. Otherwise it could
  arrive after a reset and re-establish a ballot whose notice was lost.
- An echo counts only if it names this incarnation.

The figures above are arithmetic; the per-shard version was not built.

## Waiting for other traffic

Per link was not enough. A view of 113 objects reaches 73 of 120 servers, and each pinged four followers for it: 634 of the
view's 966 frames ([atomic reads](atomic-reads.md)). Yet at the peak rate those links carry an `Accept` or its reply about once a
millisecond, each with an echo. So the confirmation of a request for 16 servers or more first waits for those echoes, for a
round trip and the deferral below. It does so only while such requests are frequent, because an idle server has nothing to
wait for.

| deferral, 120 simulated servers | 40,000 txn/s and 6,000 views/s: frames/s, view p99 | a fifth of that |
|---|--:|--:|
| 1 ms | 3.11 million, 12.6 ms | 1.00 million, 14.7 ms |
| 2 ms | 2.95 million, 12.9 ms | 0.87 million, 16.5 ms |
| **5 ms** | 2.95 million, 13.1 ms | 0.73 million, 21.8 ms |

At a fifth of the rate, 0.45 million frames are the commits'. The longest deferral was kept because packets are what a large
cluster runs out of, and the target for views is 50 ms.
