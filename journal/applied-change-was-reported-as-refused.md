# A change of metadata that had been applied was reported as refused

**Found by** a model-run test. The response to `role set`, `function deploy` or `function remove` was lost during a planned switch. The repetition got "fenced; send this change to the primary", although both clusters had the change.

**Cause.** A cluster that is no primary refuses a change without looking for an earlier copy, and `SendChange` took every such refusal as definite.

**Fix.** After a refusal it reads the layout. If the cluster is fenced or a standby, the error says that the outcome is unknown if a promotion ran meanwhile. Comparing the metadata's version would not do, because a refusal raises that too.

**Cost.** One more request after a refusal.

**Test.** `TestRefusalOfAChangeIsDefiniteOnlyFromAPrimary`.
