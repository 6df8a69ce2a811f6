# Two more applied changes of metadata were reported as refused

**Found by** a model-run test of [the first fix](applied-change-was-reported-as-refused.md), with a proxy that dropped the response to a change.

| showed as | cause | fix | test |
|---|---|---|---|
| The administrator was revoked before the repetition. `role set` printed only "is revoked", but the role existed. | `SendChange` took every denial as definite. | Reading the metadata's version needs the same right. So a denial after that means that the right has just ended, and the outcome is unknown. | `TestDenialIsDefiniteOnlyBeforeTheChangeIsSent` |
| After a switch, `function remove` with the addresses of both clusters printed only "fenced", but the function was gone. The first address was down, and the second was the successor's. | The layout that was to show whether the refusing cluster is a primary came from the successor. | The command keeps to the cluster that got the change for all its later requests. | `TestSuccessorDoesNotMakeTheRefusalOfAFunctionChangeDefinite` |

**Cost.** A change whose first copy is denied, because the right ended just after the version was read, is reported as unknown too.

**A lead, not reproduced.** The layout may come from another server than the refusal, and the fence may not have reached that one.
