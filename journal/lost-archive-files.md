# The writer finds and replaces lost files

## Problem

With one file of changes deleted, the lag and the exit status stayed normal, and `--as-of latest` failed. The writer checked only its last full backup.

## Options

- Take a full backup at any gap. The times in the gap stay lost, although the feed normally still has them.
- Copy the gap from the feed again, and take a full backup only if it has expired. Chosen: the tail and the repair share one copier.
- Read files back. The writer has no private key, and it would double the traffic. Damage remains the job of `restore --check`.

Listing a day's 86,400 files takes 87 requests. Every 10 s that would be 750,000 requests a day, so the interval grows by 2 ms per file. The files after the last full backup have a check of their own,
because only they decide whether the consumer may advance. Changes are listed before full backups, the reverse of the order of expiry, so that expiry never looks like a loss.

My first repair wrote whole pages, and so rewrote intact files after the gap. A test that deleted files in a random order found the overlap. It now ends exactly at the gap's end.
