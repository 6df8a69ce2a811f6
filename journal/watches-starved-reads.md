# A client's watches starved its reads

- **Found by** an independent test of [the fix](watches-overflow-one-connection.md) of the opposite starvation.
- **Symptom.** While 100 watches saturated a link of 48 Mbit/s, five of six views of a 20 KB object ran to their deadline.
- **Cause.** Watches refill a connection's queue to 12 MiB, and results of over 16 KiB were deferred from 8 MiB. With two thresholds on one queue, the class with the lower one starves.
- **Fix.** Each byte of a watch's frames admits one byte of reads, while the queue has less than 14 MiB. Reads get no such credit without frames, so they cannot stop the watches either.
- **Cost.** On a saturated link, watches leave up to half of it to reads.
- **Test.** `TestWatchesAndReadsShareASaturatedLink`.
