# `changes --consumer | producer` acknowledged what the producer never read

The command took a successful write to its standard output for delivery. A pipe buffers 64 KiB, so a producer that failed at its start lost 20 of 20 transactions, and the command exited with 0.

| option | verdict |
|---|---|
| Acknowledge once the pipe is empty | A producer that reads and then fails still loses the batch. |
| The reader acknowledges cursors over a second channel | No existing producer speaks that. |
| Refuse a pipe | `--consumer NAME \| jq` is a good way to look at a backlog. |
| `--exec`: one process per batch, acknowledged on status 0 | Chosen. It costs a process per 1,000 transactions, and works with any producer that reads its input and flushes before it exits. |

Without `--exec`, a regular file confirms a batch by `fsync`, so scripts that redirect to one keep working. Any other output reads the feed from the consumer's cursor, takes no lease and acknowledges nothing,
so an unchanged pipeline gets duplicates and a message instead of a loss. A terminal counts as a pipe, because `ssh -t` and `docker run -t` put one in front of a pipe.
