# ModifyJSON ignored an assignment, and copied a part of a value

- **Found by** a model-run review of the admitted limits.
- **Cause of all three.** `ModifyJSON` sees only the Go value that the function has left, and two different programs can leave the same one.

## Zero over a value that decodes to zero: refused

A type decoded the unknown name `"rush"` to zero. A function assigned zero, the update succeeded, and `"rush"` stayed.

| option | verdict |
|---|---|
| Write the zero | Destroys the name whenever a function changes another field. |
| Run the function again with a marker in the field | Repeats its effects, and a function that reads the field sees the marker. |
| Refuse every text that is not reproduced | Refuses harmless spellings, such as `"90m"` for a duration. |
| Refuse if the type decodes a name that it cannot know to the same value | Chosen. It also covers a default other than zero. |

The same holds for an object of which a custom type reads nothing, and for a number that is rounded to 0. `PutJSON` refuses it in `UnknownFields` too. A type that refuses unknown names but maps one to zero declares a spelling, which stays.

**Cost.** Such an object cannot be modified through that type unless the field gets another value, even if the function never meant to touch it. A string type keeps every name.

## A copy of a partly read value: refused

A function moved a value with its own `UnmarshalJSON` to another field, and the unread members vanished. The result is now refused if the read part occurs more often than before, or if the stored value is gone and another of its type is new or changed. Clearing alone still works. A copy that is edited while the original stays is taken for a new value; nothing stored is lost then.

**Cost.** Only an object with such a value is decoded and compared once more. Three alternating runs on shared cores:

| object | before | after |
|---|--:|--:|
| flat, with an unknown member | 0.77 to 0.91 µs | 0.72 to 1.08 µs |
| one partly read value | 13 to 17 µs | 31 to 41 µs |
| 10,000 of them | 97 to 129 ms | 261 to 319 ms |

## `false` and `0` over absent and null members: no fix

For `{}`, a function that assigns `Billed = false` and one that does nothing leave the same bytes, since a `bool` or an `int` has no spare value for a marker. So both get one result. To store nothing was the [bug of b69ded6](unknown-fields.md), whose index missed the object. To refuse would refuse that correct program, and every object that is older than a field. A pointer with `omitzero` states the difference.

## Tests

`TestValueThatDecodesToItsDefaultMustBeReplaced` and `TestCopyOfAPartlyReadValueIsRefused`. `TestOnlyAnAssignedZeroReplacesAnAbsentMember` is expected to fail. The older tests required that an unknown name, and an object without a known member, stay. They now use a declared spelling, and an object with one known member.
