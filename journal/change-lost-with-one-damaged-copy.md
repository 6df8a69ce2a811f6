# A change of the feed was lost with one damaged copy

**Found by** the simulator, with seed 29444 at 20eb9ec.

**Symptom.** With F=1, four servers crashed and restarted many times, and one block of s1's change log was damaged. At the end no server had the first change of shard 4,
and a reader got "cursor expired" within the retention.

**Cause.** All three replicas had applied the change. s2 and s4 had it only in memory, and relied on replaying their write-ahead logs. Each then installed a checkpoint, saved that
without the change, and crashed. Replay skips the entries before an install, so s1 had the only copy. A full checkpoint waited for its changes, but the partial one of an install did not.

The same mistake was in two more forms. An install and a retirement both discarded the entries that the replica had accepted but not applied. After a crash that includes its last
commit, and the replica may be one of only F+1 servers with it.

**Fix.** An install is saved after the shard's buffered changes. Before an install or a retirement, a replica applies the prefix that it shares with the chosen log. To find that across
elections, a shard keeps the last chosen entry of each of its 32 most recent ballots, and sends them with a checkpoint or a retirement.

**Limit.** A replica that has missed more than 32 leaders of a shard cannot tell whether its unapplied entries are chosen, and still discards them. Their changes then have one
copy fewer until it or its successor has filled its gap. This is open: `TestChangeSurvivesOneLostDiskAfterItsAcceptorMissesManyLeaders` passes with 32 leaders, and is expected to fail with 33,
where one lost disk causes "cursor expired". It also needs that no other replica has copied the change during all those elections. A higher bound only moves the limit, and applying such entries
could publish a change that was never chosen. A fix must keep each ballot's end until every present and former replica has passed it, which followers do not know; it was not attempted.

**Rejected.** Delaying an install until the gap is filled: the discarded entries may be the only reachable copy. Copying all changes before voting: a day of changes would delay every repair.

**Test.** `TestChangeSurvivesOneLostDiskAfterItsAcceptorDiscardsItsLog` replaces the pinned seed. Removing any one of the four parts of the fix fails at least one of its cases. Its first version killed
the follower that had applied the change, which only repeated the unapplied case: replay does not know that the last entry is chosen.

**Cost.** One more write of the store before an install, if that shard has unsaved changes. While the feed is enabled, up to 32 positions per replica in memory and in each checkpoint (new optional fields).
