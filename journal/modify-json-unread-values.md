# ModifyJSON ignored an assignment, and copied a part of a value

- **Found by** a model-run review of the admitted limits.
- **Cause of all three.** `ModifyJSON` sees only the Go value that the function has left, and two different programs can leave the same one.

## Zero over a value that decodes to zero: refused

A type decoded the unknown name `"rush"` to zero. A function assigned zero, the update succeeded, and `"rush"` stayed.

**No rule is exact.** The assignment and a function that ignores the field leave the same bytes, so both get one result. To keep the text is right only if it means the decoded value. A decoder that knows `"rush"` as a former name of zero, and one that falls back to zero, give the same stored text, Go value and encoding. So every rule either refuses the first or ignores an assignment over the second.

| option | verdict |
|---|---|
| Write the zero | Destroys the name whenever a function changes another field. |
| Run the function again with a marker in the field | Repeats its effects, and a function that reads the field sees the marker. |
| Refuse every text that is not reproduced | Refuses `"90m"` for a duration, and every former name of a renamed value. |
| Refuse if the type decodes a made-up value to the same result | Tried, and removed. A model-run test found a decoder that panicked on that value, and `{"retries":3,"urgent":false}` refused because 3 was its type's default. |
| Refuse if the Go value is zero, and the stored text does not spell zero | Chosen. A decoder gets only stored values. |

A text spells zero if it equals the encoding except for case and quotes, or is `null`, `false`, `0`, `""`, a string such as `"0:00"`, or a container of only those. An object does if it shares members with its encoding and each of them does; its other members are unknown ones, which stay as in the root. `PutJSON` applies the rule in `UnknownFields` too.

**Cost.** An object with another name of zero, even a declared one such as `"no"`, cannot be modified through that type unless the field gets another value. A string type keeps every name.

**Open.** A name that decodes to a nonzero value stays if that value is assigned. That is right for a former name, and wrong for a nonzero fallback; the removed probe refused the second. A name also stays in a member of the root, or of a nonzero value, that has its own `UnmarshalJSON`, because the types of such members are unknown.

## A copy of a partly read value: refused

A function moved a value with its own `UnmarshalJSON` to another field, and the unread members vanished. The result is now refused if the read part occurs more often than before, or if the stored value is gone and another of its type is new or changed. Clearing alone still works. The first fix missed a Go array that drops elements, and a slice or map with a scalar that is not reproduced; now every container on the path to a loss counts. A copy that is edited while the original stays is taken for a new value; nothing stored is lost then.

**Cost.** Only an object with such a value is decoded and compared once more. Three alternating runs on shared cores:

| object | before | after |
|---|--:|--:|
| flat, with an unknown member | 0.77 to 0.91 µs | 0.72 to 1.08 µs |
| one partly read value | 13 to 17 µs | 31 to 41 µs |
| 10,000 of them | 97 to 129 ms | 261 to 319 ms |

Arrays got that cost later. In three alternating runs, one truncated array took 20 to 34 µs instead of 8 to 12, and 10,000 took 157 to 188 ms instead of 57 to 86. Fully read arrays did not change.

## A move to another object, or before `PutJSON`: open

A model-run test moved `{"kg":5,"hazard":true}`, whose type has its own `UnmarshalJSON`, between two `ModifyJSON` calls. The target got `{"kg":5}`, without an error. A move between two fields with `GetJSON` and `PutJSON` did the same. The check above compares one document with itself.

**No rule is exact.** One program moves the value. Another clears it, and builds `Cargo{Kg: 5}` for the target. Unless the field is a pointer, both leave the same Go values, because the type has no room for its origin. So both get one result, and the second must not get `hazard`.

| option, none of them built | verdict |
|---|---|
| Apply the check to all documents of a transaction | Refuses a transaction that clears one truck and edits the cargo of another. Misses a value from an earlier transaction or `DecodeJSON`. |
| Track addresses | Covers only pointers, slices and maps, and not `*target = *source`. |
| Apply the check in `PutJSON` | Possible within one struct that has `UnknownFields`, with the same false refusals, but not between two. |
| Refuse to decode or clear such a value | Refuses the documented programs that read it, or clear it. |

A `json.RawMessage`, or `UnknownFields` in a type without its own decoder, carries the members with the value. `TestPartlyReadValueMovesWholeOrIsRefused` is expected to fail.

## `false` and `0` over absent and null members: no fix

For `{}`, a function that assigns `Billed = false` and one that does nothing leave the same bytes, since a `bool` or an `int` has no spare value for a marker. So both get one result. To store nothing was the [bug of b69ded6](unknown-fields.md), whose index missed the object. To refuse would refuse that correct program, and every object that is older than a field. A pointer with `omitzero` states the difference.

## Tests

`TestValueThatDecodesToZeroMustBeReplaced`, `TestSpellingsOfDefaultsAndUnknownMembersStay`, `TestCopyOfAPartlyReadValueIsRefused` and `TestCopyOfAPartlyReadArrayOrMapIsRefused`. `TestOnlyAnAssignedZeroReplacesAnAbsentMember` and `TestAssignmentOfAnEqualNonzeroValueReplacesItsStoredName` are expected to fail. The tests of 65449ab required that an unknown name of zero, and an object without a known member, stay. They now use a former name of a nonzero value, zero's name in another case, and an object with one known member.
