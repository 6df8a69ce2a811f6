# Idle long polls starved partitions that had changes

**Found by** a model-run test of the documented limits.

**Showed as** a delay of 63 s on an idle cluster, for one TypeScript client with four consumers of 256 partitions. Two consumers took 0.7 s.

**Cause.** A server holds 512 long polls of one principal, and refused the others even if they had transactions. The holders polled again at once, and the refused ones after 250 ms, so the same partitions kept the slots.

**Fix.** A poll beyond the limit is served without its wait, in a class with limits of its own. If it finds nothing, it gets the same refusal as before, so clients of every release back off.
Four consumers now take 0.6 s, and five 0.7 s.

| rejected without a trial | why |
|---|---|
| Answer the excess with an empty page | Clients repeat a poll at once, so they would spin. |
| Clients repeat a refused poll without its wait | Every client and HTTP caller would need that. |
| Count the excess with the other requests | It could exclude them. |

**Test.** `TestLongPollBeyondTheLimitIsRefusedOnlyWithoutTransactions`.

**Cost.** None within the limit. Beyond it, each refused poll first reads the feed: with 1,024 idle partitions, three servers use 0.33 to 0.35 cores together, against 0.18 to 0.20. A refused read, unlike a receive, does not advance its cursor.
