# `ModifyJSON` dropped the unknown members of an object that moved to another array

- **Found by** an independent test of the clients.
- **Symptom.** A stop went from `open` to `done` and lost its `phone`, without an error. A move to a pointer field or another map key did the same.
- **Cause.** Each path is merged separately, so the move was a removal and an unrelated insertion.
- **Fix.** The change is `ErrInvalid` if a removed object with unknown members appears at another path, unchanged or with the same `id` and member names.
  Copying the members was rejected, because the type at the new path may decode them.
- **Limit.** An object without an `id` that also changes, or one that loses a declared member, counts as a new object. So may one without an `id` that overwrites a struct.
  A test of the fix found more: another object or a zero struct takes the old path, or a reference with the same `id` is removed too.
- **False refusals.** A removal is refused if an unrelated object becomes equal to the removed one, or gets its `id`. The fix stays, because a refusal is better than a silent loss.
- **Cost.** Removing an object with unknown members scans the result once more. Off the fast path, or if its `id` occurs elsewhere, both encodings are parsed again:
  3.9 ms for one of 100 elements, against 1.2 ms on the former fast path (busy machine), and up to 121 ms against 13 for a value of 300 KB.
- **Test.** `TestMoveToAnotherPathLosesNoUnknownMembers`. `TestChangedObjectWithoutAnIDKeepsUnknownMembersAtAnotherPath`, `TestSwappedMapValuesKeepTheirUnknownMembers` and `TestEditsThatResembleMovesAreNotRefused` are expected to fail.
