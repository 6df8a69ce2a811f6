# Schemas misjudged values in five ways

Model-run tests found all of them. The tests are in `internal/base/schema`.

| symptom | cause | fix | test |
|---|---|---|---|
| `@example.com`, `+1.2.3.-0`, `14:-0:00Z` and URIs with spaces fitted their formats. | The library uses `strconv.Atoi` and `url.Parse`. | Seven formats have checks of their own, by their grammars. | `TestFormatsFollowTheirGrammars` |
| A `maxLength` of 2^64-1 refused every string, and a `minItems` of 2^64 accepted `[]`. | The library truncates limits to an `int`. | They are clamped, which keeps their meaning. To refuse them would have broken stored schemas. | `TestLimitsOfAnySizeKeepTheirMeaning` |
| A `$schema` of `meta/core` disabled `type`. | That dialect has the draft's version, but only one vocabulary. | A new schema is refused. A stored one is read as draft 2020-12, because one that fails to compile refuses every write. | `TestOtherDialectIsRefusedAndDisablesNoStoredKeyword` |
| `"\ud800"` and `"\ud801"` compared equal in `const`, `enum`, `uniqueItems`, names and patterns. | Each lone surrogate was read as U+FFFD. | Strings are decoded as WTF-8. Lengths and patterns, for which the library would see three characters, have code of their own. | `TestLoneSurrogateIsOneCharacterThatEqualsNoOther` |
| A valid tree of 166 bytes needed "over 1000000 steps". | The count followed `then` and `else` of each of five `if`s, on each level. | The count evaluates the `if`, and follows one branch. | `TestOnlySelectedBranchesOfARecursiveSchemaCount` |

## Choices

- The evaluation of an `if` is not charged, so no value needs more steps than before, and none becomes invalid. Below an `if`, nothing is evaluated and both branches count. That bounds the extra work by the count. A separate budget for evaluations was rejected, because the result would depend on the order of a map.
- To refuse lone surrogates would have been shorter, but JavaScript writes one whenever it cuts a string inside a pair, and 65449ab accepts that. A pattern that compiles only with U+FFFD in their place keeps that reading.
- `duration` still accepts a skipped unit, as in `PT1H30S`. The grammar of RFC 3339 lacks that, but ISO 8601 has it and Java writes it.

## A stored cycle

A later model-run test found that a stored `meta/core` schema with a cycle in a keyword that its dialect ignores no longer compiled, and refused every write. A stored schema that does not compile
as draft 2020-12 now keeps its declared dialect, and so checks what it did in 65449ab, which omits `type`. To cut the cycle instead was rejected: what remains depends on the reference that is cut.
`TestStoredSchemaWithACycleInAnIgnoredKeywordAcceptsValues` shows it.

## Stored objects

Only writes are checked, and restores and standbys are exempt. So an object that only the lax checks accepted stays readable and is copied, and its next write must fit. During an upgrade, the session server's release decides. Once the cluster has version 4, every schema is checked again, so `valid` is no result of the lax checks (`TestSchemasOfVersion3AreCheckedAgainOnce` in `internal/base/index`). That costs one background pass over those objects. The exception is a restore or promotion by the new command on a cluster that still has version 3, whose check counts as strict.

## Cost

`BenchmarkCheck`, one run each on shared cores:

| value | before | after |
|---|--:|--:|
| shipment, 41 steps | 15.5 µs | 13.0 µs |
| recursion through `if`, 778,000 steps | 89 ms | 145 ms |
| percent-encoded URIs, 911,000 steps | 8 ms | 92 ms |

WTF-8 made no difference that a loaded machine could show. In three alternating runs, the shipment took 18 to 45 µs before and 20 to 31 after, and the largest pattern 185 to 267 ms and 263 to 302.
