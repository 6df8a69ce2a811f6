# 100,000 reads of one object's counters stopped the cluster

An independent test of the limits committed 100,000 counter reads of one object with a read-only token. Each leader that got the commit stopped for many seconds, and nothing committed for 30 s.

**Cause.** Each read had a lock, and finding the conflicts of a lock passes over all locks of its object.

**Fix.** After 16 reads of one object, a transaction takes one lock on the whole object. It then also conflicts with changes of the body and of other counters. A limit on the reads was rejected,
because reading many absent counters is legal, and even 256 per object left a pass of about 100 million steps.

Two more multipliers are bounded: a frame's requests beyond 16,384 are refused before they reach the event loop, and a validation's marker, which every shard receives, is cut to the number of servers.

**Test.** `TestManyReadsOfOneObjectTakeFewLocksAndStillConflict` and `TestExcessRequestsOfOneFrameAreRefused`.
