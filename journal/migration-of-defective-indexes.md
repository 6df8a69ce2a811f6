# Indexes that an earlier release built wrongly

**Found by** model-run tests and a review of the admitted limits. An index of b69ded6 stayed wrong after the upgrade, with only a warning: a unique one could lack a duplicate, times in other forms than RFC 3339 were null,
and an expiry with `hold = null` deleted objects whose `hold` was an array. Separately, `:nocase` of 65449ab kept the two cases of Cherokee apart, so a query missed objects and a unique index admitted both.

**Cause.** A definition keeps its encoding, and nothing replaced it. For Cherokee, `cases.Fold` swaps the two cases, where Unicode folds to upper case.

| option | verdict |
|---|---|
| Refuse queries from the first upgraded server on | The old servers answer anyway, and no replacement is possible before the version rises. Every unique index would be down for the whole upgrade. |
| Change the encoding in place, and rewrite the entries that differ | Writers must remove two encodings meanwhile, and a unique entry's new key may belong to another object. It needs a new state in the catalog. Not built. |
| Replace only if a scan finds a value that differs | A later write can bring one, so the encoding must change anyway. |
| Replace automatically at cluster version 4, and suspend what may answer wrongly | Chosen. [Earlier](unique-index-over-duplicates.md) it was rejected for its cost, which was the wrong trade. |

**Fix** (`internal/base/index/migration.go`).

- A defective condition stops the expiry as soon as an upgraded server sweeps.
- At version 4 an index that may answer wrongly is suspended. It is `DROPPING` in the catalog, for which every leader already refuses scans, while writers maintain and enforce it. A restored one is never readable.
- Unless its text is ambiguous, it gets a replacement. Queries wait for that for 2 s, which hides a small rebuild, and then get `ErrInvalid`. At first they waited until their deadline, and 2,755 of 4,000 got a bare timeout in a model-run test.
- The replacement's expiry starts paused, because it covers objects that the old one never deleted.
- A `:nocase` index is not suspended. It refuses only values and bounds with Cherokee letters, and its live queries continue on the replacement. A range between other scripts can [still order such an object wrongly](#cherokee-is-ordered-wrongly-until-the-replacement-open) until then.
- Only indexes with `:nocase` get encoding 2, and a standby of version 3 holds those with encoding 1 until its own upgrade.
  My first version refused them there. A model-run test showed that this stopped the follower, and the promotion too, when the primary was upgraded first. A follower of 65449ab still stops until it is replaced.
  A unique index with a Cherokee condition is [still refused](primary-upgraded-before-its-standby.md) until that upgrade. When I admitted it too, objects that collided only under encoding 1 stopped the standby for good in a model-run test.
- These replacements, also in a standby, may exceed the limit of 64 indexes. The same test showed that a full registry stayed suspended otherwise.

Live queries used to look their index up by name, and found the dropping one. They now use its ID.

**Cost.** Encoding 2, and one build of each such index after the upgrade, during which its entries exist twice. Queries of a suspended index fail if that build takes more than 2 s. Replacing it under 65449ab avoids that.

**Tests.** `migration_test.go` and `TestCasesOfEveryCharacterFoldAlike` in `internal/base/index`; `TestRollingUpgradeMigratesIndexes` with the binaries of both releases.

## Cherokee is ordered wrongly until the replacement (open)

Encoding 1 puts `Ꭰ` after `中` instead of before it. So a query from `中` returns it, and one without bounds returns it too late. `TestNocaseIndexOfVersion3OrdersCherokeeOrRefuses` has both, and is expected to fail.

| attempt | result |
|---|---|
| Refuse a bound with a character from U+13A0 to U+ABBF | It ended only the first case. It also refuses every range or prefix in Chinese or Japanese for the whole upgrade, although the index may have no Cherokee value. Undone. |
| Suspend every `:nocase` index | Both cases still failed, because nothing is suspended before cluster version 4. After that the index answered no query during its rebuild, so `TestNocaseIndexOfVersion3RefusesOnlyCherokeeUntilItIsReplaced` failed. Undone. |

A check of the returned entries is not exact either, because a misplaced entry may lie beyond the page's end. An exact refusal must know whether the index has any Cherokee value, which needs a scan of it or new stored state.
Servers of 65449ab answer wrongly in any case until they are upgraded.
