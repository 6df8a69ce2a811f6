# What must survive a change of controller

The controller runs on the leader of shard 0, and kept its plan and its timers in memory, on the theory that a successor can derive them again.
Both halves of that theory were wrong.

## The plan

A plan from a layout halfway to a target is not the rest of that target. Leaders are evened out by chains of handovers that begin at the lowest
shard, so a new plan often moves shard 0's leader first, which replaces the controller, whose plan moves it back. With 1,024 shards under load, growth
from five servers to nine stopped in 3 of 3 runs on 141b739: after a minute the new server had 15, 32 and 100 of about 600 replicas.
My first test had 64 shards, and passed on the release.

| option | result |
|---|---|
| Plan again at every change (the release) | With a new controller at each step, 23 of 400 random layouts had not converged after 30 changes per shard. |
| Move shard 0 last | Not built. It removes this trigger, but not a controller that changes for other reasons. |
| A planner whose every prefix lowers a potential | Not built. Load, peers and leaders are three objectives that undo each other in part. |
| **Store the rest of the plan in the layout** | All of 30,000 random layouts converge within 3 changes per shard. |

The plan roughly doubles a layout while it lasts. It is void once the servers or their health change. A flapping server could postpone planning for
ever, so the wait for stable inputs now ends after 10 s.

A drain of a partitioned server waited because that server still answered the controller's polls, and listed replicas that no leader could tell it
to delete. Health now includes what the leaders report, and only a live server's replicas are waited for.

## The replacement delay

One run saw no replacement 11.5 minutes into a 10-minute delay. I had no logs of that run, and found three causes, each sufficient:

| cause | fix | test |
|---|---|---|
| Every change of shard 0's leader restarted the delay. | The layout has each outage's start, in cluster time. | `TestReplacementDelaySurvivesChangesOfController`: nothing after 30 s with a delay of 8 s on 141b739 |
| A server that answers polls was live, even with 22 of 1,024 replicas. This fits that run best. | An outage lasts until the server votes everywhere. Each further replica restarts the delay. | `TestServerIsReplacedOnlyIfItsCatchUpStalls` |
| Stalled balancing moves used up the move limit. | They do not count against shards that lack a replica. | `TestStalledBalancingDoesNotDelayReplacement` |

A slow receiver of new replicas is deliberately no outage: with a short delay, every long copy would be cancelled for ever.

## Why the simulator and the audit missed it

The simulator had no controller. The planner's tests applied one plan to its end, and the controller's tests never changed the leader. The end-to-end
tests had 24 shards.

Running the controller in the simulator was not enough: 1,850 seeds passed with `controller_ignores_stored_plan`. A model of the loop showed no livelock
with 8 shards or fewer, and 4 of 24 growths with 16 shards and one move at a time. So 6% of the seeds have 12 to 32 shards. Another 1,800 passed. I had run the
controller's clock up to 8 times as fast, so it took many steps in the second for which a new leader keeps its shard. With the true clock in most of those seeds,
seed 2,975 failed. With one move at a time and one more join from the balanced layout, seed 1,282 did.
