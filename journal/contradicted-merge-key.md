# `ModifyJSON` gave an array element's unknown members to another element

- **Found by** an independent test of the clients.
- **Symptom.** The struct lacked `phone`, and the function swapped the `slot` of two stops. The commit swapped their phones too, although each `stopID` stayed.
- **Cause.** Any member with distinct strings could be the merge key. The one with the most remaining values won, or the first, and the others were never compared with it.
- **Fix.** If another candidate matches an element differently, both elements are ambiguous, which is `ErrInvalid` if they have unknown members.
- **Rejected.** Always preferring a member named like an identifier: swapping the `driverID` of two named stops has the same encodings, and would swap their phones.
- **Failed attempt.** The first version ignored every value that two modified elements shared. An independent test of it found one edit in 6,000 that became wrong, so a value that is still at its index counts again.
  In that test, 97 wrong results became right or refused, and 361 right ones were refused.
- **Cost.** Some changes that were guessed correctly are now refused. Declaring every member, or an `id`, avoids all guesses.
- **Limit.** An identifier still overrules a string of which fewer values remain, or that passes to a new element. Otherwise a status could not advance from one stop to the next.
- **Open.** An element that replaces another at its index, and equals it in some field, inherits its unknown members unless the elements have an `id`. Assigning to its other fields, as in a change of
  `driverID`, gives the same encodings. So no fix exists short of refusing ordinary edits.
- **Tests.** `TestUnknownMembersNeverFollowAContradictedMergeKey`. `TestReplacedElementInheritsNoUnknownMembers` is expected to fail.
