# Who owns a buffer

## Problem

Copies of frames and of a server's batches to itself were 44% of the allocated bytes. Each frame was cloned so that any handler could keep a part of it, and one retained log entry pinned its whole frame.

## Options

| option | verdict |
|---|---|
| Count the references to each frame | Not built. Executors on several threads would share the counts, and every path that drops a message would have to release it. |
| **Lend bytes for the duration of a call; whoever keeps them copies** | Kept (bc74431a). The inboxes copy each message once into an arena, which is a few KB per commit. |
| A ring buffer per shard for log entries | Not built. 1,024 rings are all cold, and each must fit its shard's peak. |
| Chunks with a count of their live entries | Not built. An undecided vote outlives its entry, so each trim would have to copy votes. |
| **Three generations per executor, and a sweep that copies the survivors** | Kept (c3b61730). The sweep already existed, to unpin frames. An entry costs no bookkeeping, and the write-ahead log's record shares its memory. |

Test binaries overwrite each released buffer, so a handler that keeps borrowed bytes fails at once in the simulator.

## Result

By themselves the two commits gained nothing. Five servers on 8 cores of a busy machine, 256 in flight, three alternating runs of 3 s:

| | txn/s | server CPU per commit, us |
|---|--:|--:|
| 0fde991 | 24,040; 21,345; 21,967 | 218; 244; 243 |
| c3b61730 | 21,963; 22,060; 21,279 | 243; 242; 241 |

Most handlers still took a copy then, and a large allocation without pointers is cheap. The rule is what later let the front end and the leaders stop allocating.

The first version kept up to 32 spare log batches, which the simulator's check for leaks reported on idle servers. It keeps 8.
