# Every input is honoured or refused

## Problem

Import exited with status 0 after it had changed a quoted CRLF, stored `\N` as a reference, merged keys with lone
surrogates, ignored a misspelt field, and counted rows as objects. A repeated flag kept its last value, a second YAML
document was ignored, and `1,5GiB` meant 15 GiB. `TestInputIsHonouredOrRefused` fails 10 of its 11 cases on 141b739.

Most of these are library defaults: `encoding/csv` normalizes CRLF, gjson and the UTF-16 decoder substitute U+FFFD,
pflag overwrites and reads `010` as octal, `yaml.Unmarshal` reads one document, and `humanize.ParseBytes` drops commas.

The simulator and the audit missed them because both start at the client's transaction, after parsing. The importer's
tests compared equivalent spellings of one file. None asked whether two different inputs give different results.

## Decisions

- **A CSV scanner of our own.** `encoding/csv` cannot keep CRLF, does not say whether a cell was quoted (R's `NA`
  against `"NA"`), and accepts `20" pallet` only with `LazyQuotes`, which also lets an unclosed quote consume rows.
- **Repeated flags are found by a second parse of the arguments,** so a new flag is covered without any code.
- **Ambiguity is a bad row that names both flags:** `\N`, `NA` as a reference (it is also Namibia), `7.0` as a reference.
- **An unknown `QGRAPH_` variable is reported, not refused.** The environment is shared with scripts and Kubernetes.
- **Duplicate keys are refused by default.** Merging by default would corrupt a replayed `watch --json` stream. The
  options that were not built: keeping whole keys makes memory depend on key length; reading before each write
  cannot tell a duplicate from a repeated import; sorting on disk reports only after the rows are written. The index
  keeps a 96-bit key hash, a 64-bit content hash and a line number.

## Cost

`qgraph import FILE` into one local server with 64 shards, on a busy machine. Three alternating runs each.

| input | seconds before | seconds after | peak MB before | peak MB after |
|---|---|---|---|---|
| CSV, 1,000 rows | 0.04-0.05 | 0.04-0.08 | 34 | 35 |
| CSV, 200,000 rows | 0.92-0.96 | 0.99-1.26 | 50-56 | 61-64 |
| CSV, 2,000,000 rows | 9.7-10.0 | 9.3-10.6 | 67-81 | 244-250 |
| JSON Lines, 2,000,000 rows | 7.2-8.2 | 9.8-10.0 | 71-77 | 237-251 |

An entry of 24 bytes costs about 90 with the map's slack and the collector's headroom. `--duplicates last` keeps no
index, which an import of hundreds of millions of rows needs. JSON Lines is about a quarter slower; the index takes
18% of the reader's profile, mostly in cache misses. Parsing and indexing on separate goroutines was not tried.

## Wrong guesses

- Lone surrogates were expected to pass through HTTP and TypeScript too. `protojson` and `checkText` refuse them.
- Refusing every exponent with a capital E also refused the exact `1.200E+03`. Only one that omits digits is refused.
- The check of `--fault-tolerance` against an existing cluster first read a flag variable that `dev` had changed from
  0 to -1, and refused every cluster with `--data-dir` and no fault tolerance.
