# A package-level counter in a function still repeats its IDs

- **Found by** a model-run review of the [admitted limits](seeded-generators-in-functions.md).
- **Symptom and cause.** Every run starts from the memory after `init`, so `lastID++` and a generator with a constant seed return one value.

**No execution gives distinct IDs.** Calls run on several servers, in several instances each, and all start again after a restart. Keeping each instance's memory would repeat the IDs less visibly, and show one caller's data to the next. Replicating the memory would make all calls conflict. So only a refusal could help.

**The attempt: fail a run that changes the initialized memory.** A temporary test counted the nonzero words of the image, outside the stack, that one run had changed:

| function | words | is right |
|---|--:|---|
| returns nothing | 9 | yes |
| formats a constant | 13 | yes |
| formats `counter++` | 14 | no |
| formats a constant, and counts its calls | 14 | yes |
| formats a `sync.OnceValue` | 14 | yes |
| formats the next value of a seeded generator | 23 | no |
| `json.Marshal` of a map | 61 | yes |
| a package-level `regexp` | 94 | yes |

The runtime, pools and lazy caches change more than a counter does. A module has no symbols for its data, and the counter and the harmless count are the same store anyway. They differ only in whether the value reaches a write, which is undecidable before the run.

| other option, not built | objection |
|---|---|
| Refuse assignments to package-level variables in the source | Refuses caches, and client code in the same package. Misses pointers and libraries. |
| Refuse a generator that `init` seeds | Refuses tables that are filled from one. Misses every counter. |
| Repeat each run without the reset, with the same reads, clock and seed, and compare | Doubles the cost of every call and needs a replay of the host. It fails only in production, and misses an ID such as `counter / 100`. |

**Test.** `TestPackageLevelCounterRepeatsNoID` is expected to fail.
