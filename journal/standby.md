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

