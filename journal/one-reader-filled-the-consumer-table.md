# One reader could fill the table of consumers

**Found by** a model-run test of the connectors. The release 65449ab has it too.

**Showed as** the refusal of an administrator's first consumer, after a token with one read right had created 29. A cluster took only 17
consumers of 256 partitions, and no document had that limit.

**Cause.** The table is one object of at most 256 KiB, with 57 bytes per partition. A principal's share counted consumers, not bytes.

**Fix.** A principal without the admin right has 256 KiB, and the table 896 KiB. Both limits are documented. A quarter of the old table
as the share would have refused consumers that fit before. The 256 consumers with 256 partitions each need 3.7 MB, which
would take several objects and a new format.

**Cost.** Each stored acknowledgement writes the whole table, which can now be 3.5 times as large. A table that fitted before costs the same.
An older server serves a larger table, but adds or resets no consumer in it. Four principals together can still fill it, as with the count.

**Test.** `TestOnePrincipalCannotFillTheTableOfConsumers` in `internal/protocol/feed`.
