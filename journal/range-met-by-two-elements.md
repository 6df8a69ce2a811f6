# Two elements of an array met one range right

- **Found by** a model-run test, as a lead; a unit test confirmed it.
- **Symptom.** With `members[].user = "ann" and members[].role = "owner"`, Ann could read an object of which she was a banned member and Bob the owner.
- **Cause.** Each clause was evaluated alone, and any element may meet it.
- **Options.** To refuse such ranges would invalidate issued tokens and stored roles.
- **Fix.** One element must meet all clauses on its array. An index's fields and conditions each take any element, as its entries are stored that way, so such a range allows no query.
- **Cost.** The right only narrows. Until the upgrade ends, a session on an older server has the wider one.
- **Test.** `TestOneElementMustMeetAllClausesOnItsArray`.
