# Continuous backup

[A parallel backup](parallel-backup.md) has since replaced the single reader, and the passes over the archive.

## Problem

A bad deployment could not be undone, and a lost site lost everything since the last full backup.

## Decisions

| question | chosen | rejected, and why |
|---|---|---|
| Who writes the archive? | One client process, from the change feed | Every server, in parallel. That is the only way past one process's throughput, but each server would need the archive's credentials, and a restore would have to merge the shards' files. Not built. |
| What is a time? | A cut of the feed, with the writer's clock before and after | Only the servers' wall times on each commit: a server whose clock is ahead would end the state early. They serve only where there are no cuts. |
| Where is the archive's state? | In the names of immutable files | A manifest needs a conditional write, and an encrypted one needs the private key to continue. |
| How is a time restored? | The full backup and the changes become an ordinary backup file | Replaying transactions into the new cluster writes a hot object once per change, and needs a second resumable restore. |
| Changes that exceed memory? | Halve the range of key hashes, and read the archive again for the rest | Sorting on disk reads once, but is more code for a case that a shorter `--full-interval` avoids. |
| Libraries | minio-go and age | The credentials of an instance's metadata service are not supported, so the command contacts only the endpoint. |

The rejected options were not built. The public feed hides idempotency keys, groups and the definitions of indexes, so administrators can read a complete form. Functions are not transactions, and are polled.

## Checks

`qgraph chaos --backup` compares the archive at 20 random times with a prefix of the feed, and with the start and end times of marker commits. In the first run (5 servers, 8 faults, 19,209 commits) all 20 matched. The oldest state
lacked a commit from 5.8 s before its time: a cut needs every shard, and the threshold for extending by wall times is 9 s.

The runbook's repair, on 20,000 shipments with 1,000 damaged and 2,858 changed afterwards, restored 857 and kept every later change. With all servers killed, the archive's last cut was 0.7 s before the last
acknowledged commit (one run, at a few commits a second).

Reviewing found that a session follows its cluster to a restored copy, whose commits would then have entered the same archive. Every cut now checks the cluster's ID.

## Not done

Full backups and restores are no faster than before, and the archive does not serve the feed's older history.
