# A consumer acknowledged a transaction inside a torn line

## How it showed

A model-run test ran `qgraph changes --consumer --json >> FILE` out of space, and then again. The repeated batch continued the torn line, so one acknowledged transaction had no valid line.

## Cause

The command neither undid a failed write nor looked at the file's end.

## Fix

A failed write is truncated away. A crash cannot do that, so each append first ends an incomplete line. Both happen under a POSIX lock, because workers may share a file, and a truncation must not take another's lines.

| option | why not |
|---|---|
| Always start with a line break | Each run would add an empty line, which breaks simple readers. It remains for a file that the process may not read. |
| Truncate an incomplete line at the start | It may be another program's data. |

## Test

`TestChangesCommandAppendsOnlyWholeLines`.
