# Arrays, case, sums and query roots

## Problem

In a user trial, `acme` did not find `Acme`, an index on an array put every object under null, a sum read all objects, and a live list could not include each shipment's truck.

## Arrays

`tags[]` is explicit, because a plain field's arrays are null in stored entries. It reuses the code of reference fields, so an index has at most one of either, and no cross product.
A scalar in place of the array counts as its only element: as null it would silently leave the search. An expiry by an array is refused, because the earliest element would delete the object.

## Case

Every server derives entries from a value, so the folding may never change. `golang.org/x/text` selects its Unicode tables by Go's version.

| option | why not |
|---|---|
| `strings.ToLower` | `Straße` differs from `STRASSE`, and a final sigma breaks prefixes. |
| Collation keys | They change with each CLDR release, and a prefix of a text is no prefix of its key. |
| The library's folding as it is | A character that a later Unicode version assigns could gain a folding, and two servers would then refuse each other's entries. |
| **Folding and NFC of the characters that Unicode 15 assigns** | Chosen. A test has a digest of the result for every code point. |

## Sums

| question | choice | rejected, by reasoning |
|---|---|---|
| Stored or computed | Leaders add up the numbers in the entries' keys, as they count. | A stored total per value serves only whole values, and is a hot counter in every commit. |
| Arithmetic | Exact decimals of any size (`cockroachdb/apd`). Entries already have exact digits. | A double's sum depends on the order, so a live sum would drift from a query's. An `int64` refuses `12.5`. |
| Other values than numbers | Skipped, and shown by `NumberCount`. | An error would let one bad object take a depot's total down. |
| A limit | Refused | The sum of the first N needs a merge of the partitions, which a page already gives. |
| A live total | The session server keeps the range's entries, up to 100,000. | Adding pushed changes to a scanned total: a scan does not say which of them it includes. |

The decimal library is in a package of its own, so that clients do not link it.

## Query roots

The range is selected first, and its objects start the existing walk, so cuts, pages and rights needed nothing new. It has its own field in `LiveQuery`: a server of the previous release accepts a range with a depth, and would have ignored the depth.

## Testing

The mixed workload has an index that is partitioned by folded array elements, sums, live totals and query roots. Random seeds catch two of three planted bugs within 25 seeds.
They did not catch a limited count that stops at its first pages in four minutes, so that has a scenario.
