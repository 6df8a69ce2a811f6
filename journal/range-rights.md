# Rights on ranges

## Problem

A dispatcher who may see one depot could not query or watch any index: a query needed the read right on the index's whole prefix. One index per depot
ends at 64, and a depot in the key renames a shipment at each transfer.

## What a right names

Only the last option was built.

| option | verdict |
|---|---|
| An index's name and values: `board: depot = "leeds"` | A token outlives definitions. An index that is created again with another prefix would widen it, and each read by key would need a current catalog, which costs a confirmed round trip. A second index on the same field needs a second right. |
| The keys that the session's queries have returned | State per session, lost at a failover, and it must be withdrawn when an object leaves. |
| A key prefix and values: `shipment/: depot = "leeds"` | Chosen. Whether a version is readable follows from its body alone. A query is allowed if its index and its equal values imply the right. |

The body is evaluated by an index with that one field, so arrays, case folding and times mean the same as in entries.

## Where later state could leak

Checking requests had been enough for prefixes. Here a client keeps knowing the key and an old version of an object that has left.

| channel | measure |
|---|---|
| A stale read's refusal has the current copy; a refresh has the changes | They are removed. A refresh [names the keys that have left](range-rights-starve-on-busy-objects.md), or becomes a plain refusal. |
| A validation confirms a guessed version, or an absence | The front end reads the body first, and refuses alike unless it is in range and has reached the claimed version. |
| An invalidation has the new version; a wake-up has its time | Such objects get no subscription, and `Wait` polls them. |
| A refresh or a traversal follows a hidden version's references | Neither follows references through such objects. The client walks on with reads. |
| A redirect has the object's shard | It becomes a stale key. |
| "Not found" against "denied" | Both are denied, with one message. |
| An advisory lock or a held read delays another depot's writers | A read holds nothing. A lock covers [only the objects that are visible](range-rights-starve-on-busy-objects.md) at its request. |

`CanRead` still refuses every key that only a range covers. So a path that was overlooked leaves the object out, instead of returning it.

An object that leaves between a query's scan and its read is omitted. The client then reads it, is denied, validates its reads as after any denial, and reruns.

**Wrong guess: that this needs no change of the clients.** Under constant transfers, a view ended with a denial in three runs of three. The object had left, was denied, and had come back before the refresh, which found the
same result and so no reason to rerun. A denied run now reruns after any refresh. A released client may still report that denial, but gets no hidden data.

## Live queries

Checking each frame for each watcher would parse a body once per dispatcher. The filter is instead a part of the shared query's name, so a body is parsed once per server and set of rights.
That also lets a traversal drop a truck of another depot, and take it back later, instead of failing.

## Counters

Their versions are independent of the body's, so the first version refused them in transactions. But `qgraph scan` lists each object's counters, and so failed for exactly the query that this was built for.
The front end now reads the body before a counter and validates it afterwards, and adds the body to a read set that has only counters.

## Scale

[30,000 lists](earlier-figures.md#schemas-and-range-rights) were as fast as with a prefix right, within the spread of the runs. A read by key is slower, by its added round trip.
The first plan, a Go client for each list, never finished opening them on 8 cores: the generator took over half of those, probably because each client ticks every 25 ms. Ten lists per session fit, though 3 of 8 runs stalled, with either kind of right.
The cause was a [storm of handshakes](handshake-storm.md).

## Not built

Functions and the change feed know only prefixes.
