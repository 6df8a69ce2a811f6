# A released client's wide view starved once its objects had moved

- **Found by** an independent test of the operator's tools.
- **Symptom.** After the upgrade, a view of 200 busy objects on the client of 141b739 timed out as soon as automatic placement had moved them.
- **Cause.** That client validates each key at its directory shard. The part for the objects' new shard ended the holds there, and the redirected parts came after the waiting writers.
- **Fix.** If the front end knows that such a read will be redirected, it ends the holds only when the validation has finished.
- **Cost.** Those holds last one or two round trips longer.
- **Test.** `TestValidationOfAMovedObjectEndsItsHoldsAfterAllCalls`.
