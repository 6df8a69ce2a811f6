# The rename recipe ignored indexes and range rights

**Found by** a model-run test that followed the manual as a new user.

**Showed as** a live sum that fell to 0 without an error while the objects were converted.

**Cause.** The recipe replaced the old member by the new one. An index or a range takes a missing member as null, so converted objects left
their sums and their readers' rights. They also escaped unique indexes, and met an expiry's condition such as `hold != true`.

**Fix.** The recipe keeps both members in every object until new indexes and ranges have replaced the old ones. The new indexes have other
names, so readers move when their program does.

Refusing a write without an indexed member would forbid optional members.

**Cost.** Two passes over the objects, and three deployments.

**Test.** `TestRenameKeepsSumsAndRangeRightsAtEachStep` checks a dispatcher's sum and read during and after both passes.
