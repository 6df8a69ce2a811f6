# `verify` failed on references to large objects

**Found by** an independent test of the operator's tools.

**Showed as** 23 incomplete shards and no end within 60 s, on a healthy cluster with 32 objects that each refer to 300 objects of 1 MB.

**Cause.** To learn whether a target exists, `verify` read it, once for each page that refers to it: up to 9.6 GB.

**Fix.** Its reads set `omits_content`, so that leaders answer without the content. They still load it. The same run then took 34 s in all,
set-up included, on a busy machine. A read of a counter would have needed no new field, but does not tell whether the object exists.

**Test.** `TestVerifyDoesNotFetchTheObjectsThatReferencesLeadTo` in `test/e2e`.
