# Requests about consumers expect a version

## Problem

[The first fence](delayed-consumer-requests.md) was a consumer's random ID or, for an absent one, a count of deletions. It left two holes. A call that changed nothing, such as the creation of an existing
consumer, moved neither, so an abandoned reset could follow it and skip commits. And the gateway fetched the fence when a request arrived, so a request that a proxy had delayed was a new call.

## Options

| option | verdict |
|---|---|
| Consumers as entities of the shared metadata | Every acknowledgement writes a cursor, and every server would refetch all metadata for each. |
| The version of the table's object | Acknowledgements change it many times a second, so a distant client would starve. |
| A new ID at every creation | It would end the workers' leases whenever a program starts. |
| One counter for the table, and the last value for each name | Chosen, with the HTTP convention of indexes. An existing consumer stores the version of its creation, which identifies it, and that of the last request. Deleted names are in a list of 256, because each acknowledgement rewrites the table. |

The transaction that stores the cursors applies the requests, as before. A put keeps its request ID, since only that tells a repetition whether its own copy has applied.

## What went wrong on paper

- Clients took an outdated deletion after a lost response to mean "the consumer is gone". With fences that change nothing, it may still exist. The server now answers that case with `CODE_STALE`, which proves that no copy has applied. Current clients start again, and released ones report an error.
- During an upgrade, the table's leader changes between the two binaries. Refusing changes until version 3 would have failed programs that create a consumer at their start. Instead the counter and a consumer's version reuse the fields of the deletion count and the ID,
  so a released leader's checks stay safe. A new leader counts each random ID and each listed deletion that it finds as a request that applies now. Cursors are untouched. Calls without effect fence only from version 3.

## Cost

An HTTP or gRPC deletion or reset needs a version, and so does the creation of a name that was deleted: a delayed request has the same bytes as a new one. Creating an existing consumer now writes the table.
