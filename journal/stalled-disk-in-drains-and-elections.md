# A drain and `status` ignored a known stall of a disk

**Found by** a model-run test of compatibility and the operator's tools.

## A drain waited for the stalled server

- **Showed as** a drain that took `--replace-after`, with six healthy servers that could take the replicas.
- **Cause.** A stalled server that answers counted as live until its replacement, so plans chose it as a receiver.

| option | verdict |
|---|---|
| Count it as down | Not built. That suspends balancing, and a full store also reports a stall, so added servers would not relieve it. |
| Exclude it as soon as it reports a stall | Not built. A disk that the copies make slow could lose them again and again. |
| Exclude it as a receiver after 10 s without progress | Chosen. Moves to it are planned again, and the rebalancing status names it if no other receiver remains. |

- **Test.** `TestDrainEndsBesideAStalledDisk`.
- **Cost.** One more plan at the start and the end of such a stall. The commit path is unchanged, and nothing was timed.

## `status` called an outage an election

- **Showed as** the warning "8 of 8 shards are electing a leader" after 30 s without a commit, with two stalled disks and a dead leader.
- **Cause.** `IsElecting` and the list of a leaderless shard's missing voters took a stalled voter as present, although it cannot sync a promise.
- **Fix.** Both exclude it, as `IsServing` did.
- **Test.** `TestElectionThatNeedsAStalledDiskIsAnOutage`.

## `cluster forget` made the stalled server unreachable

- **Showed as** the advice to start or reconnect a server that was running, after another one had been forgotten.
- **Cause.** Each status has the server's part in that agreement, whose mutex a save held during its sync. The first guess, a sync on the event loop, was wrong.
- **Fix.** The last durable state is read without the mutex.
- **Test.** `TestForgetStateIsReadableDuringASave`.
