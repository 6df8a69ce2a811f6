# A restore brought back withdrawn rights

**Found by** a model's review of the manual, which admitted it.

**Showed as** a deleted or narrowed role in force again, and a revoked credential accepted, after `restore --as-of` an earlier time.

**Cause.** Roles and revocations were restored like objects, although the archive knew of the later changes.

**Fix.** The restore also reads the archive's latest state. It adds that state's revocations, and omits and names each role that differs there.

Taking the latest roles instead would keep an intruder's role, which may be the reason for the restore. Comparing two roles' rights to keep
a widened one would need an order on ranges and claims.

**Stays.** A backup file cannot know what followed it. If the latest state is unreadable, the restore warns and goes on: damage can be the
reason for choosing an earlier one.

**Cost.** One more read of a full backup and its changes, for a state other than `latest`; it was not timed. A role that was changed later
must be set again.

**Test.** `TestRestoreOfAnEarlierStateGrantsNothingThatWasWithdrawnLater`.
