# Comparing Go, TypeScript and HTTP

Each interface had example-based tests of one feature at a time, and the simulator and the audit never put two different operations on one key
in a request. `test/interfaces` now runs seeded programs on at most five objects through all three.

| difference | resolution |
|---|---|
| Over HTTP, `[add, put]` on an absent key and `[add below its minimum, delete]` committed | The gateway makes the hidden checks with validated reads. A new wire field would have avoided the reads, but needed the cluster version and new lock rules, for a rare request. |
| The same sequences commit in Go and TypeScript | Kept. The manual says that `Delete` and `Put` discard earlier operations with their checks, and that `Add` reads nothing. The test sends such requests only over HTTP. |
| Removing and adding a reference kept its index on the server, but moved it in TypeScript, and in Go after a `Put` | The server changed, since `AddRef` is documented to append. Only leaders evaluate edits, so replicas cannot diverge. A released Go client reads its own edit in the old order. |
| TypeScript's `getCounter` returned values outside `int64`, and a view checked a key before its mode | Fixed. Both were found by the first run. |
| Deltas whose sum overflows are refused, although each step would fit (1 of 250 seeds) | All three agree, and a commit has one `int64` per counter. Now documented, and in the model. |
| `limit: 0` returns nothing in TypeScript, and everything in Go | Kept: both are documented, and Go has no other way to say "unset". |
| Go sorts a new member into a map's encoding, and TypeScript appends it | Kept: the values are equal. |

With 40 seeds, the second release fails 9 over HTTP, 1 each in Go and TypeScript, and 6 of the comparisons of functions. The first two versions of the
generator did not find the order of references in 40 seeds. It did once programs began with existing objects and often repeated the previous edit's reference.
