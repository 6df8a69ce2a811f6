# Erasing deleted values

## Problem

On a quiet cluster, deleted values were still in every write-ahead log after a rolling restart. A log file is reused without being cleared, and the current one never fills.
Pebble drops an old value only when a compaction happens to meet it.

## Options

| option | why not |
|---|---|
| A key per object, deleted with it | The keys need the same erasure, and every read pays. |
| Zeroing a log file before its reuse | Doubles the log's writes for all users, and does nothing for a quiet log. |
| `pebble.DB.Compact` alone | It skips a table of the last level that nothing overlaps. Such a table keeps the values that a snapshot needed when it was written, and every scan holds a snapshot. |
| **Replacing all files periodically** | Costs one rewrite of the data per interval, and nothing per commit. |

The log continues in a new file, a checkpoint releases the others, and they are deleted instead of reused. For each table of the last level, the store ingests a marker that spans it
and compacts that range. The marker unsets a range key that nobody sets, so it forces the rewrite and changes nothing. One table at a time bounds the extra space, and lets the scheduler pace the work.

The schedule is a file, because servers that restart daily would otherwise never erase, and erasing at each start would slow a rolling upgrade.

## Not covered

Pebble's manifest has the first and last key of each table that it has ever listed, and Pebble offers no call that replaces it. Those are keys, but an index entry's key has values.
