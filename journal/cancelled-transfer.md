# A cancelled transfer kept a current server unready for 30 s

**Found by** one of 24,000 seeds. At 81e23616, seed 221583 reported that a server was not ready 30 s after the last fault, although it was a current voter.

**Cause.** A link reset ends the transfers at both ends, but the two ends do not reset at the same time.

1. The leader sent a transfer's first chunk, as its link changed from a relay to the direct path.
2. The follower saw a gap in the batches' sequence numbers. It reset the link, requested a resync, and then opened the transfer.
3. The resync reset the leader's end, which cancelled the transfer without a message.
4. The leader's next probe found that the log sufficed, so no new transfer replaced the open one.

The follower kept it for `transferIdleTimeout`, 30 s. Meanwhile it replicated and voted, but reported itself as catching up and unready, retained the shard's
log, and slowed bulk writes. A real server would do the same, and then recover by itself. No data was at risk. b69ded6 has the same timeout; an open transfer
has affected readiness since b58d718a.

**Fix.** A sender that cancels a transfer after a reset sends a `CheckpointReply` with `refused`, and the receiver abandons that transfer unless it is complete.
If the message is lost, the gap resets the receiver's end, which has the same effect. b69ded6 ignores a reply for a transfer that it does not send.

**Test.** `TestLinkResetAtTheSenderEndsTheTransferAtTheReceiver`. The seed passes, also if the message is sent for that one transfer only, so that all earlier
events stay the same.
