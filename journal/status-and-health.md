# What status and the health checks promise

## Problem

`status` counted a voter if its server answered the command. The command reaches both sides of a partition, so two of five servers cut off were
"healthy". "Balanced" meant that the planner had nothing to do, also if it had no server to move to. "Idle" was printed for any all-zero progress, also that of a
controller that had just started. Zones were not looked at. `/healthz` required a leader for each of the server's shards, so one dead shard failed it on
all its replicas. `test/e2e/administration_test.go` shows these on 141b739.

## Decisions

One package, `shardview`, decides whether a voter works, for the controller and for `status`. They had one copy each, with different rules.
The tolerance is the smallest number of spare voters over both sides of every configuration. A test compares it with every subset of failures.

| how to count a relayed link | result with s5 reaching only s4 |
|---|---|
| As a link | Claims two failures, but losing s4 and s1 stops every shard. |
| Omit the voters that the leader reaches through a relay | Built first. It called s5 critical for the 4 shards that s5 led, and refused to stop the one bad server. |
| **Omit voters until all remaining links are direct** | All 24 shards wait for s5. It is a lower bound. |

`cluster wait` waits for a server that is down, because the cluster repairs that by itself. It fails only if a server must be added, after 5 s, so that a
script can start a server and wait at once.

The released runbook gave `/healthz` to load balancers and to rolling restarts. Making it pure readiness would let old scripts restart the next server
too early, and leaving it would keep cutting off healthy shards. It now means "is a voter of all its shards, and reaches a leader", which survivors
of an outage pass and a restarted server does not. `/livez`, `/readyz` and `/restartz` each have one purpose.

## Why the simulator and the audit missed it

Both used the status only to wait for recovery, so a report that was too good could not fail them. The audit ignores the code of `/healthz`.
A simulated run with commands now ends only when the real report says balanced, and the simulator's own convergence check follows.
Reports during faults are checked by the end-to-end tests alone.
