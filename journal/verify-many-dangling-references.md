# `verify` took quadratic time for an object's dangling references

**Found by** an independent test of the operator's tools.

**Showed as** no end within a minute for one object with 145,000 dangling references.

**Cause.** Each was confirmed in a transaction of its own, which fetched and decoded the whole object.

**Fix.** One transaction confirms up to 1,024 targets of an object. The same case then took 14 s, with three servers and the command on three cores.

**Test.** `TestVerifyDoesNotFetchAnObjectOncePerDanglingReference` in `test/e2e`.
