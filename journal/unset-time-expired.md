# An unset time expired its object at once

**Found by** an independent test of the new features, by reading.

**Showed as** the deletion of every object whose `time.Time` member was never set: Go encodes it as `0001-01-01T00:00:00Z`, which lies in the past.

**Cause.** A sweep began at the lowest time.

**Fix.** It begins at the year 1000, which also covers the zero time in another zone, or with a lifetime added. Such times stay in the index, so queries are
unchanged. The Unix epoch still expires, because programs use it to mean "expired".

**Test.** `TestUnsetTimeNeverExpires` in `internal/base/index`.
