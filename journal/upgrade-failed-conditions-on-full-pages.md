# During an upgrade behind nginx, an update with two full pages never committed

## How it showed

A model-run test upgraded one of three servers. An uncontended Python update with two `limit=1` queries then failed 3 of 3 times with `aborted`.

## Cause

[The new digest of a full page](condition-missed-the-end-of-a-page.md) differed from the old one, and round robin sent the reads and the commit of every run to both kinds of server.

## Options

| option | result |
|---|---|
| Use the old digest until cluster version 4 | Refused. New servers would let conditions hold wrongly for as long as the upgrade lasts. |
| Use it until then only where it is exact | Chosen. |

Every full page of a query has a cursor, which is its last entry. The page's keys determine that for a prefix or `refersTo`, and its objects' versions do for an index. If the index is dropped and created again, the cursor's header changes too;
the condition of the next page then has a cursor that is refused. From version 4 on, every digest covers the cursor, so a condition that spans the rise fails once. The case above now commits 3 of 3 times.

## What remains

A full page of a scan, or of a `keysOnly` query of an index, still fails between an old and a new server. No fix can both avoid that and be exact: the old digest is the same whether or not a page follows, and wherever the last key
is in the index, and the condition carries nothing else. The upgrade steps say to route requests to one kind of server.

## Test

`TestQueryVersionOmitsOnlyAnImpliedCursorBelowVersion4`.
