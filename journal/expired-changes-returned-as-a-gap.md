# Expired changes returned as a gap after a restart

**Found by** an independent test of the operator's checks for the change log.

**Symptom.** One server was dead, the change log was at `--max-size`, and the others lost power. Every `/healthz` then failed with "still copying the change log", `cluster wait` hung, and
`cluster forget` was refused, although no retained change was missing.

**Cause.** The time through which changes had expired was saved only in the header of the next segment. After a restart, the last dropped segment looked like a gap on every replica, and
the search waited for the dead server. That went unnoticed until the [checks](operator-checks-ignored-change-log.md) depended on gaps. An abandoned gap could return in the same way.

**Fix.** The time has a header of its own, with the segment number 0. It is written whenever the time rises, before the segments are deleted.

**Test.** `TestExpiredChangesStayExpiredAfterAPowerCut`.

**Cost.** One more key in the store, and one more small write for each expiry.
