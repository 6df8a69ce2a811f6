# A clean restart keeps the vote

## Problem

A restarted server was a learner until a quorum had swapped it in. With two of five servers down, a clean restart of a third left
no quorum to do that, and its shards waited for all five. Separately, of two processes that ran as one server, the one with the higher
random incarnation stopped. Half of the time that was the original, and with two servers down that had the same result.

## Why the simulator and the audit missed it

The simulator had no clean stop, and required progress only once every server was back. The wait for all five was the documented
behaviour, so no check counted it as a fault. The tests of clones accepted the exit of either process.

## The rule

A mark on the disk is not enough, because an old copy has one too. A token that any two peers redeem is not enough either: two clones redeem
it at different pairs (`-mutation any-peers-grant` fails after 64 schedules). So the stop record names its witnesses, and a strict majority
must grant it ([S11](../docs/design.md#membership)).

| decision | alternative, and why not |
|---|---|
| A witness is an incarnation, which only its process or a successor answers for. | "A witness grants while it is a voter" is per shard, and a crashed witness becomes a voter again without its grants. |
| The successor has a new incarnation, and announces those that it inherited. Leaders swap it in as usual. | Reusing the incarnation would reuse link sequences, ballots and request IDs before any witness had agreed. |
| The record is the last batch of the write-ahead log. | A separate file could be newer than the log, would have to be deleted, and would bypass the simulator. |
| The record has a digest of all promises and log ends. | The log lacks what transfers installed, so it does not prove that the store is current. |
| Stopping and late servers are not chosen as witnesses. | Two servers that stop together would each wait for the other's grant. One seed named a witness that had failed 50 ms before. |
| A record carries the unfinished claims of its process. | The first version did not: restarting a server again while it waited for a witness lost its vote. That also replaced one highest stop time per server by the last eight grants. |

Limits: the last server to stop has no witness, so a stop of all servers still needs all five of a shard. And if two of
four witnesses crash while the server is stopped, the other two are no majority. Any smaller number would let two clones in.

The model found no violation in 20 million random schedules (F of 1 and 2, with and without spares, eight clean stops), nor in the 10.6
million states of `-exhaustive -budget campaigns=1,swaps=1,clones=1,cleanStops=1`. It catches seven mutations of the rule, and the simulator
eight planted bugs. The simulator also found that a process that stopped before its first tick named no witness (1 of 200 seeds).

## Clones

Each process now reports since when it has had a working link, and the later one stops. The start time would be the wrong order: an original
that was paused for an hour would stop its replacement. A process no longer stops because a configuration names another, since a clone can be
swapped in within milliseconds, and then both stopped.

A leader whose live voters are no quorum no longer starts a change of voters. Otherwise, with two servers down, the joint entry needed both
the original and the clone, and the shard stopped with the clone (planted bug `clone_replaces_needed_voter`).

## A congestion collapse that this exposed

These changes shifted the simulator's random choices, and `TestCommitsContinueWhenEveryDiskIsSlow` failed. It had failed on 16 of 300 seeds before,
but not on the default ones. With a 2 KiB limit of unsynced log, one leader refused each attempt while the others logged its vote and abort, and
the retries kept some log full.

| change | failing seeds |
|---|--:|
| none | 22 of 300 |
| followers accept twice, or 100 times, the limit (the first guess) | 11 and 12 of 200 |
| while disks are slow, the coordinator repeats a leader's refusal for one sync (`commit/backpressure.go`) | 1 of 300 |
