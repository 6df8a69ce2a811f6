# Live queries

## Problem

A board built from the manual polled for its due list and for a depot's capacity, and its watch of "a depot, its trucks and their loads"
was a fixed list of keys that missed every new load. A watch had to follow a result whose members depend on the data, and still show one snapshot.

## Options

Only the last was built. The others were rejected on paper.

| option | why not |
|---|---|
| Each client rereads the query and reopens its watch when a reference changes | The logic would exist twice, and a reread is at another instant than the frame. |
| The server reruns the query as a view after each change | It costs the whole result per change, and a wide view of hot objects makes writers wait. |
| The client loads new members with reads, as it does for a plain watch | A read cannot tell which pushed adds it includes, so counters would be counted twice or lost. |
| The home server keeps copies, and evaluates the query at each cut | Chosen. Equal queries share it. It costs server memory, hence the limit of 10,000 members. |

A new member's **page** travels in the leader's stream of changes, so its position says which adds it has. A range's entries are
loaded by ordinary scans instead, because applying a body twice does no harm.

## A page can be too new for the cut

The member joined at time T, and its page is read some 10 to 60 ms later. "The leader's highest commit time" as the page's time would put every
page past the cut on a busy server. So each lane keeps 8,192 slots with the time of each key's last change, once a live query has asked it for a page.
If the member has really changed since T, the cut is raised and the members are selected again.

**Wrong guess: that this converges.** It did on an overloaded machine, at 240 to 420 ms per frame, with 500 to 2,000 writes a second that each made a new member and edited two recent ones.
On a quiet machine the same load of 500 a second did not get through nine measurements in about a minute, three times out of three. If some member is always edited before its
page is read, no valid cut exists. The fix is a history: after 200 ms of skipped cuts, the query asks for pages as of its cut, and leaders then keep
their last 8 MiB of changes for 5 s. It is not always on, because it copies every write of the server.
The simulator reproduces the stall without the history and none with it; the quiet machine was not available again.
It still cannot rewind an object that was not written shortly before it joined, so a traversal that keeps gaining idle objects, each edited within about 20 ms, can stall.
`TestLiveTraversalProgressesWhileItGainsIdleObjectsThatAreEdited` is expected to fail: it gets no frame in 2 s, and its control 31.

## Faults that the tests found

- The simulator, in 5 of its first 151 seeds: a change of group that leaves an object on its shard clears and reinstalls its counters, and the watch saw only the clearing.
- A unit test of the memory limit: a reloaded page that arrived before its resolved time was not published until the client's next report, up to a second later.
  The simulator missed it, because it checks only that the last frame comes.
- With 8 spare entries per partition, 1,000 seeds never refilled a range. The simulator now has none.
- The planted bug that keeps a dropped index's subscriptions survived minutes of random seeds, so it has a scenario.

Counters made the model's check of frames unusable: adds commute, so a value does not identify a cut, and finding one is a subset sum. The
model now replays the commits a second time in the order of their commit times, and requires each frame to be the result at one of them.

## What a live query does not promise

A plain watch's first frame has every earlier commit, because its reads wait for undecided writes. A shared live query would need a
round trip to every source's leader for each new watcher. It promises only the client's own order (H3).
