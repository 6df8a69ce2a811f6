# Limits of standbys and restored copies that stay

A model went through the limits that the manual admits. These have no fix without a new feature.

| limit | why |
|---|---|
| An administrator who is revoked in the successor can promote the fenced cluster, which then fences the successor. | The fenced cluster gets no metadata. I considered naming the principal in the fence, for the receiver to check. But an administrator may send any layout to its own servers, and so forge that name. [One attempt](#asking-the-successor-about-a-revocation) failed. Only a cluster that keeps following the revocations is safe, which is a standby. `TestRevokedAdministratorCannotPromoteAFencedCluster` is expected to fail. |
| A switch deletes the former primary's feed under a reader with its own cursor. | No server knows such a cursor, so a switch cannot wait for it; a consumer is exactly a cursor that the servers know. The reader gets `ErrCursorExpired`, and skips nothing silently. Keeping the feed needs a standby that serves reads, and that keeps its applier's transactions out of it. It is no bug: the manual has always said that a switch expires such a cursor, and only a consumer is promised to continue. `TestSwitchExpiresAnOwnCursorInsteadOfSkippingChanges` checks the error, also after a switch back. |
| A load balancer or a client of b69ded6 that lists a drill's copy writes to it. | The server does not know the client's other addresses. Failing `/readyz` until a promotion would take every restored cluster of b69ded6 out of service in an upgrade, and force a drill behind a load balancer to promote. I tried that: the drill's own balancer then committed nothing. Both balancers send the same requests, so no rule in the server can tell them apart. `TestLoadBalancerOfTheSourceSendsNoWriteToACopy` has both, and is expected to fail. |
| A client that starts while only a new, not yet restored cluster answers takes that. | Such a cluster has no relation to the source, and the client has no cluster yet. It would need a cluster ID in its configuration. An attempt refused every cluster without a term that does not list a silent address. That stopped this client, but also one with the addresses of its primary and of a standby that is down (`TestSelectCluster`), because both get the same answers. It was undone. |
| A client of b69ded6 ignores terms. | It is released. The fence stops it. |
| Two promoted copies of a lost primary both serve. | Each knows only that primary, so it fences the other only once the primary runs again. `TestOnlyOneOfTwoPromotedCopiesOfALostPrimaryServes` is expected to fail. |
| A former primary commits until a fence reaches it. | A [lease](standby.md#the-fence) would let the standby's failure stop the primary. |

## Asking the successor about a revocation

A model built this, and did not keep it. Before a fenced server changed the cluster's role for an administrator, it fetched the
metadata of its successors' servers with the existing `exchange_metadata`, for at most 2 s, and refused a name that one had revoked.
That took 30 lines and no new message.

| the successor | result on real processes |
|---|---|
| runs | The promotion is refused, so the test's assertion holds. |
| is killed, and restarts after the promotion | The revoked administrator promotes, and the successor is fenced when it returns. |

The check must let a promotion pass if no successor answers, because `--accept-loss` exists for that case. So it would have
satisfied the test and left the bug. By reading, it has three more defects: the command expires the consumers before the refusal,
an administrator can send a layout instead of a change of the role, and a silent successor delays a rightful promotion by 2 s.

These options were not built:

- **The successor keeps sending its revocations with the fence.** That covers an outage after the revocation, but not a revocation
  while the fenced site is down, which is the usual state after an unplanned promotion. It needs new stored state, and a fence that never ends.
- **The successor ignores a fence without a credential that it accepts.** Only this covers every order of events. But both clusters then
  serve, and clients move to the higher term, so the successor must also answer with a still higher one. It needs a signed promotion, whose
  proof outlives an expiring token, and a rule for a rightful promotion whose administrator is revoked later. That is a change of the protocol.
