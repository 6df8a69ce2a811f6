# Reference edits after a put were quadratic

**Found by** a model-run test at the clients' limits.

**Showed as** 4 to 15 s for a `Put` and 8,000 `AddRef` of one object, in Go, TypeScript, over HTTP and in a function. Go returned 5 s after its deadline, and a function outlasted its limit, because the work is the host's.
TypeScript also blocked for over 20 s before a server refused 20,000 counters of one object.

**Cause.** Each edit decoded and encoded the whole object. TypeScript copied an object's adds for each add, and did not check their limit of 256. It also applied each edit to a read object by a search.

**Options.** Keeping the edits beside the content would delay the refusal of a too large object, and every reader of the content would have to apply them. Searching the encoded bytes is still quadratic.

**Fix.** The first edit builds a set of the references. An added one is appended to the content, whose earlier versions stay valid for an undo. TypeScript refuses the 257th counter, as Go does.

| `Put` and `AddRef`s, seconds, one run on a busy machine | 2,000 | 8,000 | 16,000 |
|---|--:|--:|--:|
| Go, before | 1.23 | 13.8 | over 20 |
| Go | 0.01 | 0.05 | 0.08 |
| Python, before | 0.47 | over 10 | over 10 |
| Python | 0.04 | 0.13 | 0.22 |
| TypeScript | 0.04 | 0.09 | 0.11 |

**Limit.** Removing a reference that the put object has still costs the object's size.

**Tests.** `TestReferencesAddedAfterAPutAllocateInProportionToTheirCount`, `TestEveryVersionOfEditedContentKeepsItsReferences` and TypeScript's `ref_edits.test.ts`. Without the fix, the first allocates 58 and 663 KB per reference instead of under 4, and the last needs 2,000 buffers instead of under 20.
