# A large commit loaded its objects again in each attempt

- **Found** while testing the limits of requests, with 1,500 objects of 1 MB and 256 MiB of memory: the transaction was retried until its deadline.
- **Symptom.** In simulation a commit adds to counters of 4,000 objects, which exceed the cache, on a disk that needs about 6 s to load them. It took 21 s and 36,655 reads instead of 8,000.
  On several shards, such a commit missed a deadline of 30 s.
- **Cause.** An attempt that timed out dropped what it had loaded, and the cache did not keep it. The measurement that precedes a commit on several shards did the same, and its timeout never grows.
- **Fix.** A leader keeps the loaded objects of a large commit that is refused, aborted or measured open for 10 s, without locks, so that the next attempt continues. Beyond 16 MiB per server it keeps only their headers, and then drops the oldest.
- **Rejected.** Extending the timeouts while loads progress would hold locks on other shards for that long, and the low watermark would pass the attempt (S6).
- **Cost.** Up to 16 MiB per server, apart from the frames that the keys refer to, and a pass over the retained objects every 50 ms.
- **Limit.** A leader retains at most 32,768 objects of one request, divided by its server's number of executors. An attempt loads the others again.
- **Tests.** `TestCommitLoadsItsObjectsOnce`, `TestCommitOnManyShardsKeepsTheHeadersOfLargeObjects`.
