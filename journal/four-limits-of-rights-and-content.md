# Four admitted limits that stay

A model-run review listed these. Each was judged by reading the code and the promises; no fix was built or measured.

**A range right leaks by timing.** The denial of a hidden object waits for its undecided writes. Such a write may move the object into the range, and may already be acknowledged, so an earlier denial would be a wrong answer. To skip the wait only if the write leaves the object hidden would leak more: something of its content. A constant delay cannot cover a wait that lasts as long as an outage. The client learns that a key which it has named is being written, and no value.

**An annotation is unverified, and every reader of one of the transaction's keys sees it.** It is the writer's own text. The cluster cannot verify a claim about an end user who has presented no credential; `principal` is the verified name. To show it only to readers of all the keys would end its use for one key's history, and a part of the feed [has only hashes](feed-partitions.md) of the other parts' keys. Naming its audience would be a new right. It is no bug: the manual says both, and promises that a selected transaction keeps its annotation. `TestChangeFeed` checks that it never replaces the principal, and that a reader of none of the keys does not get it.

**A reader can delay each write by seconds.** That [shared lock](reader-starves-writers.md) is what lets a slow view of busy objects finish. A server cannot tell a slow reader from one that stalls on purpose, so a shorter lock starves the first. Limiting the second needs quotas per principal, which are a new feature. No answer is wrong, and no writer starves. It is no bug: the promise is a delay of at most one lease, and the manual excludes quotas. `TestSeriesOfSharedLocksDoesNotStarveAWriter` checks both the delay and its bound.

**Malformed content of an early release.** Servers have [refused it](content-that-breaks-readers.md) since before b69ded6, and it took a program that bypassed the clients' encoders. A read fails with an error that names the key, and a put or a deletion repairs it. To repair it automatically would guess which bytes were the value, and to skip it would make scans and exports silently incomplete.
