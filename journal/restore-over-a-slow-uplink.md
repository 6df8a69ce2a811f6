# A restore failed on a slow link to the cluster

- **Found by** an independent test of the operator's tools.
- **Symptom.** A restore of 100 MB at 5 Mbit/s or less ended after 2 minutes with `context deadline exceeded`, although the link was busy.
- **Cause.** The loader, which `import` also uses, started up to 96 batches of up to 1 MiB at once. A batch's timeout included its wait behind the others on the link.
- **Fix.** A congestion window limits the bytes in flight. It starts at 4 MiB, grows while batches commit within 2 s, and otherwise shrinks, down to 1 MiB.
  A batch's timeout starts when it enters the window. At 3 Mbit/s the restore takes 277 s and sends 103 MB.
- **Cost.** The table has the seconds of three restores each, into 3 servers with 1,024 shards, on 4 cores of a busy machine.

  | Objects | Without the window | With it |
  |---|---|---|
  | 25,000 of 4 kB | 2.6 to 2.9 | 2.4 to 2.7 |
  | 400,000 of 100 bytes | 2.9 to 3.5 | 3.0 to 3.4 |
  | 150,000 with groups and 3 counters | 3.1 to 3.7 | 3.5 to 4.1 |

  The last row includes the cost of [smaller batches of counters](restore-of-many-counters-on-small-servers.md).
- **Tests.** `TestLoaderFinishesAtLowBandwidth` fails without the fix. `TestLoaderGrowsItsWindowAtHighBandwidth` bounds the cost.
