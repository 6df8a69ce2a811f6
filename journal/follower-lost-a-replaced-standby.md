# A restarted follower did not find a standby whose servers were replaced

**Found by** a model-run test of the operator's tools.

**Showed as** a follower that waited for ever. It was started with the addresses of the new primary, after a switch and the replacement of every server of the former one.

**Cause.** It finds the standby by the addresses in the primary's succession, which nothing updated after the switch.

**Fix.** A follower stores the standby's addresses there when they change, as it stores the primary's in the standby. So does a repeated `standby init`, for a change while no follower ran.
Neither does so while the primary is paused or has a fence to deliver, because a change of the role replaces all of it.

**Wrong guess:** that every replicator could do it. A planned switch runs one too, and its own update would have outdated its request to pause the primary.

**Test.** `TestPrimaryLearnsTheAddressesOfItsFormerPrimary`.

**Cost.** One change of the primary's role for each change of the standby's servers. A planned switch that starts at that moment can fail before its pause, and must be run again.
