# Two revocations that did not reach every server

An independent test of [the reservations](failed-unrevoke-undid-later-revoke.md) found both, on real processes.

## A stopped server of 141b739 (fixed)

- **Symptom.** Two of three servers were upgraded, and the third was down during `certs revoke`. The command succeeded, and said that the server applies the change when it rejoins.
  It restarted with 141b739, and the revoked administrator committed through it. While it ran, `unrevoke` reported only a refusal, although the upgraded servers applied it.
- **Cause.** `HandleChange` detected an older release only by its refusal. A server that is rolled back after it has answered ignores the list too.
- **Fix.** Before cluster version 2, the upgraded servers apply a change, but the command fails. The message counts them, names the others, and asks for a copy of the CA file.
- **Cost.** Neither command succeeds until the upgrade is finished.
- **Tests.** `TestRevokeIsNotConfirmedWhileAServerOfAnOlderReleaseIsDown`, `TestChangeIsNotConfirmedWhileAServerCanBeRolledBack` and `TestChangeThatAnOlderReleaseRefusesReportsItsEffect`.

## A revoke without a majority (open)

- **Symptom.** A server that is cut off misses an `unrevoke`, and a later `revoke` reaches only that server. The command fails, and the majority's `unrevoke` outranks it after the partition.
  If the server holds a reservation as high as the `unrevoke`'s, from an interrupted command, the `revoke` wins instead, even if it came first.
- **Why the later command cannot always win.** Let s1 be cut off. In history A, the majority confirms an `unrevoke`, and then a `revoke` fails at s1. History B has the same commands in the opposite order.
  No message crosses the partition, and the commands may come from different hosts, so each server receives the same messages in both. The merge therefore has one result, but A needs "revoked" and B "valid".
- **Rejected.** Letting the `revoke` always win: a failed command would undo a confirmed one in B, which `TestFailedChangeUndoesNoLaterConfirmedOne` forbids. Ordering by wall clocks: a wrong clock would decide who has access.
  Ignoring the reservation: B would always be right, but a `revoke` would also lose against an `unrevoke` that its server knows to be earlier.
- **What changed.** The failure asks to repeat the command, and the manual gives both outcomes.
- **Tests.** `TestRevokeWithoutAMajorityOutranksAMissedUnrevoke` is history A, and is expected to fail. `TestChangesOnBothSidesOfAPartitionConvergeInEitherOrder` shows both outcomes, and that a repeated command holds.
