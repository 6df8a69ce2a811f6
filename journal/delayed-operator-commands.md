# A delayed copy of `role set` undid a later deletion

- **Found by** an independent test of the clients, on real processes.
- **Symptom.** A server was paused with a `role set` in its socket. The command repeated the request elsewhere, and the role was then deleted. When the server resumed, the role was back, with the admin right.
  `changes enable` and `disable`, `certs revoke` and `unrevoke` did the same in the test below; a late `disable` drops the retained changes. `drain` and `undrain` share the code.
- **Cause.** Servers applied every copy, as they had for [indexes](delayed-index-requests.md).
- **Fix.** The layout counts the requests about roles, drains and retention. A request carries the count that its client has seen, and changes the layout only at that count. One that changes nothing
  or is refused raises the count too, so that it fences earlier ones. If a repetition finds another count and would change something, the command fails, because its first copy may have been undone.
  Revocations use no shard. Their command first [reserves a generation](failed-unrevoke-undid-later-revoke.md), and every copy then sets that one, which a later change exceeds.
- **Rejected.** The layout's version as the count: the controller raises it throughout a drain. A fixed generation alone: an abandoned `unrevoke` of a name that is not revoked
  skips one, and would outrank a later `revoke`.
- **Cost.** One field in the layout and five in administrative messages. One more round trip for retention and revocations. A command that changes nothing now commits a layout.
- **Limits.** Nothing is fenced before cluster version 2, or for the commands of release 141b739.
  `forget` has no count, since no command undoes it. It [names the server's ID](delayed-forget.md), and is checked when it arrives.
- **Tests.** `TestDelayedCommandUndoesNoLaterOne` in `test/e2e`, and `TestDelayedDrainUndoesNoUndrain`.
