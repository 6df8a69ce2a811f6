# A large frame between servers counted as silence

## How it showed

An independent test of the commit path limited each link to 200 Mbit/s. A commit of 15 MiB never ended: each attempt caused an election.

## Cause

The failure detector heard only whole frames. A frame that takes longer than its timeout made the receiver suspect the sender. The sender's pings waited
behind the frame, so it suspected the receiver too.

## Fix

The poller reports each read that ends inside a frame. That answers the receiver's probe, and the receiver sends a batch per tick, which answers the sender's.
Those batches are empty, so older servers accept them. They are the only cost.

Servers on other systems than Linux have no poller, and report no progress. On a relayed link, only the hops to and from the relay benefit.

## Tests

`TestFrameInTransitIsNoSilence` in `internal/protocol/link`, and `TestPartOfAFrameIsReportedAsProgress` in `internal/net/transport`.
