# Empty pages of a listing counted as a stall

**Found by** a model-run test against a mock of S3.

**Showed as** an expiry that never ended, and delayed the full backups, when a listing passed delete markers for over 30 s.

**Cause.** Only a key reset the stall timer, and such pages have none.

**Fix.** Each response resets it.

**Cost.** None.

**Test.** `TestEmptyPagesOfAListingAreNoStall`.
