# A large commit loads its objects again in each attempt

**Open.** Found while testing the limits of requests, with 1,500 objects of 1 MB and 256 MiB of memory: the transaction was retried until its deadline.

**How it shows.** In simulation a commit adds to counters of 4,000 objects, which exceed the cache, on a disk that needs about 6 s to load them.
It takes 21 s and 36,655 reads instead of 8,000. With 10,000 objects it took 50 s.

**Cause.** An attempt that times out drops what it has loaded, and the cache does not keep it. The timeout ignores the stored bytes.
The first guess was that such a commit never ends. But the timeout's extension doubles with each retry, for seven retries and up to 30 s, so these did.

**No fix was tried.** A request would have to outlive its timeout while its loads progress, at the coordinator too.

**Test.** `TestCommitLoadsItsObjectsOnce`, expected to fail on the slow disk.
