# ModifyJSON keeps unknown members in the value

## Problem

`ModifyJSON` [merged three texts](json-modification.md) and guessed which element had become which, in 932 lines. An edit and a replacement can have equal encodings,
so each better guess produced a new wrong answer: four known issues moved or lost members. It also wrote only fields whose encoding had changed, so `Billed = false`
stored nothing over an absent or null member. And it took any stored text that decoded to zero for "no data", although a custom `UnmarshalJSON` may decode anything to zero.

## Options

| option | verdict |
|---|---|
| `encoding/json/v2`, through its mirror `github.com/go-json-experiment/json` | Read, not built. Its fallback field must be an exported map or `jsontext.Value`, so `encoding/json` would encode it as a member, and the struct could no longer be compared with `==`. It keeps unknown names only: not a name in another case, an omitted `false`, or a value that a type rounds. Its `go.mod` still warns of breaking changes, and every deployed module would link a second JSON implementation. |
| Refuse every text that does not round-trip | Exact and short. But no old program could change an object once a newer one had added a member, and a field with a former name could never be cleared. |
| Keep unknown members by path, except in arrays | Swapped map values and moved structs still get each other's members. |
| The members travel in an embedded `UnknownFields`; anything else that would be lost is an error | Chosen. `encoding/json` still does all decoding and encoding. |

The test for a loss needs no list of dangerous cases: right after decoding, the value is encoded again and compared with the stored text. What differs is kept by the
nearest struct if that is the root or embeds the field, and is an error otherwise.

## What remains a choice

- `null` in a field becomes the field's zero, because an assignment of `false` cannot be told from none. The exception is `time.Time`: the year 1 would make an expiry index delete the object.
- A value that its type cannot reproduce stays while the field's encoding is unchanged. If "frozen" decodes to the zero grade and the function assigns that zero, "frozen" stays. The stored text still decodes to what the function left.
- An object that a custom type reads only in part can be cleared but not edited. That error comes after the function, because before it the two cannot be told apart.
- Spelling, such as `500.0` or `.120Z`, is restored by path. That is harmless if the guess is wrong, because both spellings have one value.

## Cost

`BenchmarkReassignment/modify-json` makes four calls on flat structs with one unknown member. Three runs each on shared cores, in µs; only the first two columns alternated:

| | before | general path only | with the flat path |
|---|--:|--:|--:|
| native | 21, 23, 26 | 28, 31, 41 | 29, 31, 38 |
| in the sandbox | 83, 97, 117 | 216, 244, 245 | 84, 88, 100 |

The check encodes the value once more, and WebAssembly magnifies that. Splitting texts with `gjson` was slower still, because it parses each number: 6.0 µs for one native call, against 3.8 with the scanner of `fastjson`.
Faster type lookups gave 3.1 µs, and about 195 µs in the sandbox. So a struct of only booleans, numbers and strings takes one pass, at 0.74 µs, and a test compares that with the general path on 10,000 texts.
Nested structs and times, which the former splicing also covered, take the general path.

## Tests

Two seeded property tests: 2,000 programs that move, copy and replace structs against a model, and 10,000 random texts, each of which must be refused or keep every leaf by an independent flattening.
