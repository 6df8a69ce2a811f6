# A standby cluster, and its fence

## Problem

The only answer to the loss of a site was a restore: by extrapolation over an hour for 400 million indexed objects. [A promotion](explicit-promotion.md) moved clients, but nothing stopped the former primary.
The target is a standby under 2 s behind at 40,000 transactions a second, which serves within 30 s.

## How changes get there

Only the last option was built.

| option | verdict |
|---|---|
| Replay each transaction in order | The standby would always be a cut, with the same feed. But it costs as much as the primary, and one order cannot use many shards. |
| Follow the archive | It needs no link between the sites, but adds a file per second to the lag, and a store to the things that must work. |
| Run the follower inside the standby's servers | No further process. But it takes over a core and its memory from one server, and a server may not import the code of the commands. |
| A command sums the changes between two cuts by key, stores the sums in the standby, and writes them in parallel | Chosen. A hot object is written once per window. The stored sums let a promotion finish a window alone. |

The price of summing: the standby has no feed of the primary's transactions. So a consumer that is behind cannot continue there. A planned switch therefore waits for every consumer, and an unplanned one expires them.
Copying the feed's pages too would keep those that had not passed the cut. That is the next thing to build.

An index is declared in the standby only after a cut in which it is ready, and dropped before a cut in which it is not. Copying the registry as it changes would let a unique index refuse duplicates that the primary has.

## The fence

| option | verdict |
|---|---|
| The primary needs a lease from the standby or a witness | No two primaries, ever. But the loss of the standby or the link would stop the primary, and safety would depend on clocks. |
| The follower sends the fence | It may have died with the site, or never be started again. |
| The fence is a change of the layout | It needs shard 0, while the other shards serve without that. |
| The promoted cluster's servers send a term, of which a layout keeps the highest | Chosen. One reachable server saves it without a quorum, and its peers get it with its next batch. |

A planned switch first pauses writes, and fences only once the standby has the last cut. My first plan fenced at once. Cancelling then had to undo a fence, while another run of the command might rely on it.
With the pause, a cancellation and the fence are two compare-and-swaps on one layout, and only one succeeds. Reads and consumers also go on during the pause.

The model has 1.5 million states, and its eight mutations fail. It passed at its first run, because writing its steps had already shown three faults of my sketch:

- After a switch and a switch back, each cluster lists the other as its ancestor, so a client could return to an unfenced one. Handshakes now carry the term.
- A stalled command could open a cluster that had become a standby again since. Each step now names its pairing.
- The gate of a restore admits the servers' own sessions, so an expiry or a change of a role could commit after the last cut. A paused cluster refuses by key instead.

## What failed

- A backup's snapshot stopped taking a barrier while this was written, and the switch used the same function. No test could have shown it: the window is one message. The switch now asks for a barrier by name.
- `standby lost` printed nothing if its output was under 4 KiB, because a buffer was not flushed. The drill failed in two runs of ten. I first suspected the feed after a power cut, and then the follower; reading the same cursor with a client cleared both.
- The first prefix test paused the followers at a random time, which is usually between two windows. It now repeats that until the standby has a stored, unfinished window. A promotion that skips that window then fails the test.
- The seeding first wrote each page of the snapshot as the applier does. New objects in groups then touch hundreds of shards per batch. It now uses the loader of a restore.

## Figures

The lag's target is missed. [Earlier figures](earlier-figures.md#a-standby-without-redo-segments) has the last runs, in which the machine's cores waited for their host for 5 to 21% of the time. These earlier single runs were on quieter hosts,
with five servers on 8 cores as the standby, and 40,000 a second offered:

| primary | objects | txn/s | lag: median, maximum | cores: standby, follower | promotion |
|---|--:|--:|--:|--:|--:|
| F=2 | 227,000 | 21,300 | 0.9 s, 1.6 s | 3.8, 1.4 | 0.2 s |
| F=2 | 227,000, with an index | 16,100 | 0.9 s, 1.3 s | 3.1, 1.2 | 0.5 s |
| F=2 | 2,270,000 | 20,200 | 1.9 s, 2.8 s | 3.1, 1.4 | 1.0 s |
| F=0 | 227,000 | 31,900 | 1.0 s, 1.4 s | 4.3, 1.5 | 0.6 s |
| F=0 | 2,270,000 | 33,800 | 5.2 s, 8.6 s | 4.1, 1.4 | 3.5 s |

One machine did not give 40,000 a second beside a standby, even without replicas in the primary. Timers in the last two runs show where the lag comes from:

| objects in a window | reading counters | storing the sums | writing the objects |
|--:|--:|--:|--:|
| 35,000 | 20 ms | 100 ms | 330 ms |
| 89,000 | 49 ms | 193 ms | 600 ms |
| 127,000 | 62 ms | 487 ms | 2,144 ms |
| 216,000 | 124 ms | 417 ms | 2,189 ms |

In the small fleet a window repeats keys, so it stays near 35,000 objects. In the large one it repeats few, and the standby writes at most about 100,000 objects a second, which is what 33,000 reassignments change.
I guessed that its five event loops were the limit, since each applies every write. Nine servers did not help, but that host was too contended to tell.

Next ideas, none measured:

- Every write names its placement, because the feed does not say whether that has changed. A profile shows the front end reading for those group changes. A flag in the feed would skip that for objects that have not moved.
- The applier stores a window only after it has written the previous one. Overlapping the two would save about a quarter of each cycle.
- Two clusters on separate machines would show whether one follower, at 1.5 cores, carries the peak.

## `--accept-loss` after an interrupted switch

A sealed standby that had missed its primary's later promotion completed the switch, and reported that it had every transaction. With `--accept-loss` it does not ask the primary, so it cannot know that.
Such a promotion is now always an unplanned one. A first version also prepared the standby again, to expire its consumers. A second reader found that this could overwrite the metadata of a cluster
that a concurrent promotion had opened, so a finished preparation stays.

## Interruptions that are still open

Both tests are expected to fail, and no fix was tried.

- Only the command ends the pause of a switch. If it is killed, the primary refuses writes until it is repeated (`TestPauseOfAnAbandonedSwitchEnds`).
- An interrupted seeding deletes and copies every object again (`TestInterruptedSeedingDoesNotCopyItsObjectsAgain`).

## Four faults that were known from the code

Each now has a test that fails on the earlier code.

| fault | reproduction | fix |
|---|---|---|
| A stalled `promote --accept-loss` prepared a serving cluster again, deleted a consumer and restarted the feed. | It had read the layout before a switch, and ran on after the cluster had been fenced and promoted again. Every write did check the ownership, but the command could take that over after the pairing, and then reset the finished preparation. | The takeover reads the layout object in its transaction. A finished preparation is never reset: `--accept-loss` only expires the consumers, in that same transaction. |
| An earlier lost site was never fenced. | Two unplanned promotions. | A cluster's description has those that it still has to fence, and a promotion takes them over. That replaces the refusal of a switch while a site is unfenced. |
| A standby that had missed a promotion took too low a term, and counted the ignored fence as confirmed. | An interrupted switch, and a promotion of each cluster while the other is down. | Terms are times. The reply to a fence has the receiver's layout, so the lower term always yields. |
| A sweep deleted an expired object in a standby. | A sweep that starts after a switch, with the session and the index of before. | Its commits waive the session's maintenance right, so the leaders refuse them. So do a server's commits for changes of indexes, schemas, metadata and consumers, which had the same gap. |

The idempotency collector and the placement never had that right, and time markers are not replicated. The index builder runs in a standby by design, and changes no object.

Reading the code showed a fifth fault. A switch that stalled between its fence and its seal took the stored handover, which could be that of a later, cancelled switch.
It would have served with that term, beside a primary that nothing fences. A seal now names the handover whose fence it has confirmed.

### Which of two unrelated promotions wins

Without clocks the two cases look alike: the standby was promoted after the primary's return and second loss, or before. So no counter can select the later one.

| option | verdict |
|---|---|
| Keep counters, and let the lower term yield | Safe. But a site that was lost for days would return, fence the serving cluster, and take its clients. |
| Raise the term whenever a reply shows a higher one | Two clusters that both send fences would outbid each other. |
| Terms are times, and the lower one yields | Chosen. A wrong clock changes only which cluster is fenced. |
| Also poll every former primary for ever | It would connect two standbys that were both promoted, once their primary runs. But a retired site's addresses would be dialled for ever, and a reused cluster could fence an unrelated one. Not built. |

The model of three clusters has 6.9 million states with four promotions. With three, dropping a cluster's own pending fences went unnoticed.

## Storing ahead of writing

A window was stored only after the previous one was written, and counted only once it was written itself. So the lag was one to two rounds of writes, and rounds grow without bound near the writer's capacity.
But a promotion has every stored window. The redo log now has several segments, the lag counts those, and one writer merges them by key. The price is the backlog that a promotion must write first.

`bench/standby.sh --fleet large` at 40,000 a second for 16 s, in three alternating runs on a quiet 32-core machine:

| | txn/s | lag: median, s | maximum, s | promotion, s |
|---|--:|--:|--:|--:|
| before | 33,500; 40,100; 40,100 | 6.3; 3.5; 2.2 | 9.4; 5.2; 3.4 | 0.3; 0.2; 0.3 |
| with segments | 36,700; 37,000; 40,000 | 2.1; 2.3; 1.1 | 5.4; 5.9; 4.5 | 2.3; 3.9; 0.2 |

The median improved, and the maximum did not. The primary missed transactions in one run before and two after, for an unknown reason. A round wrote 60,000 to 230,000 objects, at 5 to 12 us each.

I had expected small segments, five a second. They had 40,000 to 120,000 objects, although the applier's mutex was free half the time. So the reader was the limit: four partitions, each with one page in flight.
It is now the backup's reader, which reads ranges of time in parallel. The writer also no longer encodes each update, or orders its batches. Another three alternating runs, of 20 s:

| | txn/s | lag: median, s | maximum, s | promotion, s | cores: standby, follower |
|---|--:|--:|--:|--:|--:|
| before | 37,800; 40,100; 40,000 | 5.4; 3.0; 3.3 | 10.4; 5.6; 5.8 | 0.2; 2.8; 2.1 | 4.0 to 4.1, 1.5 to 1.8 |
| with all of these | 38,900; 40,000; 40,000 | 1.4; 0.8; 1.1 | 4.5; 1.5; 2.4 | 3.1; 1.1; 1.2 | 4.6 to 5.8, 1.8 to 2.3 |

**The maximum stayed under 2 s in only one run.** Storing a segment now takes 4 to 8 us per object, and runs almost without a pause, so it is the next limit. The lag now ends when a change is stored, and before it ended when the objects were written.

### On separate machines

One run had 30 servers in each cluster, round trips of 2 ms, the large fleet without groups, two indexes, and 35,000 to 37,000 transactions a second. **The lag rose to 21 s in 30 s**, and the promotion took 5.8 s.
A backup's lag rose to 18 s in a like run, and fell once the load had ended. The servers were half idle, and reading the change log took about 1% of their CPU. So I infer that the shared reader was limited by latency:
a round of 16 ranges waits for the slowest of 480 requests. It now reads two ranges per server, up to 64, which is not measured.
`TestSlowServerDoesNotDelayEachPageOfTheFeed`, which is expected to fail, shows that limit for one reader: each page waits for the slowest leader, even if that has no change. That this caused the lag remains an inference.

Next ideas, none measured:

- Start the next range as soon as one has ended, instead of in rounds.
- Each batch of the writer reads one fence object, so it commits on two shards. A fence per shard would make most batches one log entry.
- The 3% of the objects that change their group give nearly every batch a round of reads, and further participants.
