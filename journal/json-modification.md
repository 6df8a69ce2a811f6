# Keeping what a JSON modification does not change

## The problem

`ModifyJSON` decoded, called the function and encoded. With `map[string]any`, 340123450000000017 became 340123450000000000; with a
struct, unknown members vanished. The simulator and the audit treat values as bytes, and the helper's one test appended to `[1]`.

## Options in Go

| option | verdict |
|---|---|
| `UseNumber` everywhere | Every `value.(float64)` in released programs would panic, and structs still lose members. |
| `DisallowUnknownFields` | Safe, but an old program could not change an object once a newer one had added a field. |
| Overlay the new encoding on the original | Cannot tell a deleted member from an unknown one, and overwrites exact numbers with rounded ones. |
| Three-way merge of the original with the encodings before and after the function | Chosen. It needs no knowledge of struct tags or custom marshalers. |

The merge alone was not enough for numbers. Two neighbouring 18-digit IDs are one `float64`, so removing one of them from a list is
undecidable, and a moved one is rounded. So only integers from 2^53 up become `json.Number`. A decimal with more than 17 digits is kept
where it stays, and rounded if the function copies it elsewhere.

Arrays were the hard part, because a struct value has no identity. Matching by index gives a removed element's unknown members to its
successor. Matching by equality, the second guess, fails on `[{n: 1}, {n: 2}]` to `[{n: 2}, {n: 3}]`: that is "increment both" or "drop
the first and append", and the encodings cannot tell. So elements are matched by a merge key, and a change that stays ambiguous is refused if
unknown members are at stake. Two guesses remain: an element that changes at its index is the same element unless its merge key and all
its other fields changed, and a distinct string that moves takes its element along, [unless another member contradicts it](contradicted-merge-key.md).

Finally the merged text is decoded again. If a kept member overrides the change, as with a type that accepts two names, it is refused.

## Cost

Median time of one call on a 100-byte object, in three alternating runs on a loaded machine:

| stored text | before | after |
|---|--:|--:|
| exactly the type's encoding, which needs no merge | 4.3 to 4.9 µs | 3.3 to 5.4 µs |
| with an unknown member | 4.2 to 4.5 µs | 27 to 28 µs |

## TypeScript

Objects have identity and no declared type, so `modifyJson` only has to keep the text of scalars. Its function is synchronous, so concurrent
calls on one key cannot lose an update. `(value) => value.count++` returns a number, which would have replaced the document; such results are refused.
