# Some RFC 3339 times were indexed as null

**Found by** an independent test of the new features, by reading.

**Showed as** objects that range queries missed and that never expired, if their time had a lower-case `t` or `z`, or a leap second.

**Cause.** Go's parser accepts only a subset of RFC 3339.

**Fix.** The text is converted to upper case. A leap second at the end of a UTC day is encoded as second 59 with over 10⁹ nanoseconds, which keeps its order.

**Test.** `TestEveryFormOfRFC3339IsATime` in `internal/base/index`.
