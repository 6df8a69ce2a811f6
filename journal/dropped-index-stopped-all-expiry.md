# Dropping one expiring index stopped all expiry

**Found by** a model-run test of indexes and rights.

**Showed as** expired objects that stayed for over 70 s, after another expiring index was dropped or replaced during a sweep.

**Cause.** A shard answers a scan of a dropped index with a retry, so that a query is planned again. The sweep's raw scan was repeated until its
timeout of a minute, and indexes are swept one after another.

**Fix.** The sweep's scans carry a catalog version, as the builder's do, which exempts them from that refusal. Outdated entries are harmless:
each deletion reads the registry and the object again.

Reading the registry when the scan's transaction runs again failed, because a retry repeats only the request.

**Cost.** None.

**Test.** `TestSweepOfADroppedIndexEndsAtOnce`.
