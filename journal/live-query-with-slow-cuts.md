# A live query with slow cuts sent no frames

- **Found by** a reading of the code. The test then showed the second cause.
- **Symptom.** If each cut had a new member, whose page took 0.7 to 0.9 s, a query sent one frame in 20 s. From 1 s on it sent none.
- **Causes.** A result that is over a second old was withheld while the next cut was in progress, and every result was that old. A cut was given up after a second, just before its page arrived.
- **Fix.** A watcher skips at most one outdated result between two updates. The timeout of a cut doubles, up to 4 s, while none is published.
- **Cost.** A query that waits for an unreachable member takes up to 4 s, instead of 1 s, to notice that it no longer needs it. Loads of over 4 s needed [another fix](live-query-with-slow-members.md).
- **Test.** `TestLiveQueryWithSlowCutsKeepsSendingFrames`.
