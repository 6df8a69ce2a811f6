# `ModifyJSON` shifted unknown members when elements moved and were renumbered

- **Found by** an independent test of the clients.
- **Symptom.** The function inserted a stop and delayed the later ones. Each got the `phone` of its successor. A sort with renumbering did the same.
- **Cause.** Without a merge key, only an unchanged element showed a move. Otherwise elements were matched by index.
- **Fix.** The change is `ErrInvalid` if a member, at any depth, keeps all its values but has unique ones at other indexes.
  An element that keeps another unique value, other than a sequence number, has not moved. So two elements can still swap a number.
- **Rejected.** Refusing whenever a value appears at another index, which would refuse adding 60 to the minutes 60, 120 and 180.
- **Cost.** Swapping a value between elements that only a sequence number distinguishes is refused, because a sort has the same encodings.
  A test of the fix showed the same for passing a state from the last element to an appended one. The fix stays, because a refusal is better than a silent shift.
  `TestEditsThatResembleMovesAreNotRefused` is expected to fail.
- **Open.** Without a merge key, a removal with an insertion and renumbering is still matched by index: it has the encodings of that addition.
  So is a move that leaves irregular unique numbers at their indexes, which has the encodings of a swap. Declaring an `id` avoids both.
- **Tests.** `TestElementsThatMoveAndChangeAreNotMatchedByIndex` and `TestEditsWithoutAMergeKeyAreMatchedByIndex`.
  `TestRemovalWithAppendAndRenumberingShiftsNoUnknownMembers` and `TestMoveThatLeavesIrregularNumbersShiftsNoUnknownMembers` are expected to fail.
