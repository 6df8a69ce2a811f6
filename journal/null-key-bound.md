# A null bound of a key query selected nothing

**Found by** an independent test of the clients.

**Showed as** a count of 0 for `"end": null`, on which a commit's condition then held.

**Cause.** Decoding `null` into a Go string succeeds and leaves it empty.

**Fix.** It is refused. Reading it as no bound would contradict indexes, in which null is a value.

**Test.** `TestInvalidQueriesNameTheirCause` in `internal/protocol/query`.
