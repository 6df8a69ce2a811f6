# Indexes returned long keys out of order

**Found by** an independent test of the new features, by reading.

**Showed as** ties and `RefersTo` results in the order of a hash, for keys that share their first 256 bytes. A longer bound on the key was refused.

**Cause.** An entry's key had the limit of any key, 1 KiB, so it replaced the rest of its object's key by a hash.

**Fix.** An entry's key may have 3 KiB, and has the whole key.

**Cost.** Entries of keys over 256 bytes are larger, as the documented limits had already assumed. Their format has changed; no release had indexes.

**Test.** `TestIndexOrdersLongKeys` in `internal/testing/sim`.
