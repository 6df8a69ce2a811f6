# Agreeing on forgotten servers

## Problem

`cluster forget` copied the local layout, waited up to 2 s for every server's status, checked the copy, and merged it. Gossip unites
forgotten sets, so two commands inside that window both passed, and their union left shards with three of five replicas forgotten.
`TestOnlyOneOfTwoConcurrentForgetsSucceeds` shows it on 141b739: both commands exit with 0.

## Options

| option | verdict |
|---|---|
| A transaction on shard 0, like drain | No: `forget` is how shard 0 gets its quorum back. |
| A mutex, and a second check before the merge | Covers one server only. |
| Reservations at every server that answers | A reservation that expires needs a clock for safety. One that does not blocks every later command once its holder dies. |
| A majority of each affected replica set | Exact, but refuses the case that matters: three of a shard's servers down. |
| **Paxos among all servers, one instance per addition** | Chosen. Two more round trips and two file syncs per command. |

An acceptor that holds an unfinished proposal proposes it again each second, so the outcome of an interrupted command is known soon.

## What the first design missed

- **A minority could forget before.** The released procedure for a power cut works with two of five servers running, and a test relies on
  it. That cannot be safe: the other three may be forgetting these two. But it also has no effect until a third server starts. So the request is
  stored and proposed again, and dropped if the server returns first. The price: with half of all servers lost for good, some must be started with
  empty directories before the rest can be forgotten.
- **Joins change the majority.** Three of seven servers can hold shard 0's quorum, admit two more, and be five of nine, while the other four
  are still a majority of seven. A new server therefore becomes an acceptor only once most acceptors have the layout, one server per step.
- **The desired set is not the shard's configuration.** The controller replanned a shard that had no leader, from {1, 5, 6} to {5, 7, 9}. With 6
  forgotten and 1 and 5 down, no report named 1 as a voter, so forgetting it passed (F=1; found by the generator, seed 341 of 6b00efb).
  While a shard's voters are unknown, at most F of the layout's servers may now be forgotten.
- Not closed: draining most of the servers while they are partitioned, and then forgetting on both sides. It needs the smaller side to hold a quorum of every shard.
  During an upgrade, a command that an old binary handles bypasses the agreement.

The other commands already checked inside their transaction, with two gaps. Drain took a server that had joined during its probe, or a partitioned one,
for live. A second join under one name replaced the first while that had no status yet.

## Why the simulator and the audit missed it

The simulator wrote layouts itself, and applied the fault bound itself before it forgot a server, so the production check never ran. The audit and
chaos runs send one command at a time. The controller now takes time, tasks and randomness from a `Runtime`, and runs in every simulated process.
The simulated operator forgets up to F+1 servers of a shard at once and relies on the refusal. The planted bug is `forget_without_agreement`.
