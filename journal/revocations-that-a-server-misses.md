# Two revocations that do not reach every server (open)

An independent test of [the reservations](failed-unrevoke-undid-later-revoke.md) found both, on real processes. No fix was tried. `TestRevokeIsNotConfirmedWhileAServerOfAnOlderReleaseIsDown` and
`TestRevokeWithoutAMajorityOutranksAMissedUnrevoke` are expected to fail.

- **A stopped server of 141b739.** Two of three servers are upgraded, and the third is down during `certs revoke`. The command succeeds, and says that the server applies the change when it rejoins.
  It restarts with 141b739, and the revoked administrator commits through it. `HandleChange` detects an older release only by its refusal, so it should fail for a silent server before cluster version 2.
- **A revoke without a majority.** A server that is cut off misses an `unrevoke`, and a later `revoke` reaches only that server. The command fails. Its generation follows the server's stale one, so the
  majority's `unrevoke` outranks it after the partition. Before the reservations, that `revoke` prevailed.
