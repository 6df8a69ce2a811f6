# A large commit loads its objects again in each attempt

**Open.** Found while testing the limits of requests, with 1,500 objects of 1 MB and 256 MiB of memory: the transaction was retried until its deadline.

**How it shows.** In simulation a commit adds to counters of 4,000 objects, which exceed the cache, on a disk that needs about 6 s to load them.
It takes 21 s and 36,655 reads instead of 8,000. With 10,000 objects it took 50 s.

**Cause.** An attempt that times out drops what it has loaded, and the cache does not keep it. The timeout ignores the stored bytes.
The first guess was that such a commit never ends. But the timeout's extension doubles with each retry, for seven retries and up to 30 s, so these did.

**Failed attempt (c2a4e35).** A leader kept the loaded objects of a failed large commit open for 10 s, without locks, and the test passed. An independent test on real servers then found two faults.
Each kept key, and each later content, referred to its whole frame, so refused commits of 14 MB took a server with `--memory 256MiB` to 701 MiB instead of 225. And under an index, the checks of the replaced bodies still
loaded everything in each attempt. The first is worse than this bug, so the change was undone. Another attempt must copy what it keeps.

**Rejected.** Extending the timeouts while loads progress would hold locks on other shards for that long, and the low watermark would pass the attempt (S6).

**Test.** `TestCommitLoadsItsObjectsOnce`, expected to fail on the slow disk.
