# The state of a finished restore made a later one write nothing

**Found by** a model that read the code, as a lead. A test of the package confirmed it.

**Showed as** "restored 10 objects" in a cluster that stayed empty.

**Cause.** A restore admits applications, and then deletes its state. Killed between the two, it is complete, so nobody repeats it. If the
objects were deleted later, a restore of the same backup took the state for its own progress, and one of another backup was refused.

**Fix.** A restore discards a complete state if the cluster serves applications and is empty. If it is not empty, the run says that it
writes no object.

Deleting the state first would leave a cluster that refuses applications, and whose restore cannot continue.

**Cost.** One more read at the start of a restore.

**Test.** `TestStateOfAFinishedRestoreDoesNotReplaceTheNextOne`.
