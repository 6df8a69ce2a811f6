# Limits of standbys and restored copies that stay

A model went through the limits that the manual admits. These have no fix without a new feature.

| limit | why |
|---|---|
| An administrator who is revoked in the successor can promote the fenced cluster, which then fences the successor. | The fenced cluster gets no metadata. I considered naming the principal in the fence, for the receiver to check. But an administrator may send any layout to its own servers, and so forge that name. A promotion that is signed with the administrator's credential would work, but is a new message, and was not tried. Until then, only a cluster that keeps following the revocations is safe, which is a standby. `TestRevokedAdministratorCannotPromoteAFencedCluster` is expected to fail. |
| A switch deletes the former primary's feed under a reader with its own cursor. | No server knows such a cursor, so a switch cannot wait for it; a consumer is exactly a cursor that the servers know. The reader gets `ErrCursorExpired`, and skips nothing silently. Keeping the feed needs a standby that serves reads, and that keeps its applier's transactions out of it. It is no bug: the manual has always said that a switch expires such a cursor, and only a consumer is promised to continue. `TestSwitchExpiresAnOwnCursorInsteadOfSkippingChanges` checks the error, also after a switch back. |
| A load balancer or a client of b69ded6 that lists a drill's copy writes to it. | The server does not know the client's other addresses. Failing `/readyz` until a promotion would take every restored cluster of b69ded6 out of service in an upgrade, and force a drill behind a load balancer to promote. I tried that: the drill's own balancer then committed nothing. Both balancers send the same requests, so no rule in the server can tell them apart. `TestLoadBalancerOfTheSourceSendsNoWriteToACopy` has both, and is expected to fail. |
| A client that starts while only a new, not yet restored cluster answers takes that. | Such a cluster has no relation to the source, and the client has no cluster yet. It would need a cluster ID in its configuration. An attempt refused every cluster without a term that does not list a silent address. That stopped this client, but also one with the addresses of its primary and of a standby that is down (`TestSelectCluster`), because both get the same answers. It was undone. |
| A client of b69ded6 ignores terms. | It is released. The fence stops it. |
| Two promoted copies of a lost primary both serve. | Each knows only that primary, so it fences the other only once the primary runs again. `TestOnlyOneOfTwoPromotedCopiesOfALostPrimaryServes` is expected to fail. |
| A former primary commits until a fence reaches it. | A [lease](standby.md#the-fence) would let the standby's failure stop the primary. |
