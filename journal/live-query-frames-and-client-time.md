# A live query's frames did not raise the client's time

- **Found by** a reading of the code. No run has shown a snapshot that goes back.
- **Cause.** A live query starts above its server's clock and its client's time (H3), which only responses raised. After a reconnection, a server whose clock was behind a commit in the last frame,
  and which had not heard of it, could start below it. Transactions and watches of keys read from the leaders, and were not affected.
- **Fix.** A consistent frame carries its server's highest commit time, which the Go and TypeScript clients observe.
- **Cost.** About 10 bytes per frame, in the new field `WatchFrame.highest_commit_time`.
- **Tests.** `TestFrameOfALiveQueryHasTheHighestCommitTime`, `TestLiveQueryStartsAfterTheFramesThatItsClientHasSeen`, and its equivalent in the TypeScript client's `scripted.test.ts`.
