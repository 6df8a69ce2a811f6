# A restore or import of many counters failed on small servers

- **Found by** an independent test of the operator's tools.
- **Symptom.** A restore of 10,000 objects with 256 counters each, into 3 servers with `--memory 128MiB`, ended with `context deadline exceeded`
  after 17,000 to 21,000 elections per server.
- **Cause.** Only bytes limited a batch, and an add has few. A batch had about 44,000 adds, and many batches ran at once.
- **Fix.** Each counter of an object after its first counts as 256 more bytes, so a batch has at most about 4,000 adds. The same size counts in the
  [congestion window](restore-over-a-slow-uplink.md). The restore takes 42 s, with 851 to 1,023 elections per server, including the first ones of 1,024 shards.
  The servers' work for an object is still quadratic in its counters.
- **Cost.** Objects with several counters need more transactions. The congestion window's page has the measurements.
- **Test.** `TestLoaderLimitsTheAddsOfABatch`.
