# `ModifyJSON` erased the unknown members of an `omitzero` struct

- **Found by** an independent test of the clients.
- **Symptom.** `truck.Cargo.Kg -= 1200` turned `{"cargo":{"kg":1200,"seal":"S-77"}}` into `{}`.
- **Cause.** The encoding omits a zero struct, as it does a nil pointer or a deleted map entry. The merge removed all three.
- **Fix.** The merge follows the Go type. It keeps an omitted struct field that has unknown members, and sets its declared fields to zero.
- **Cost.** A lookup by reflection for each changed object or array.
- **Regressions.** A test of the fix found that a stored zero, such as `0.0`, of an omitted field counted as an unknown member, and that a stored `[]` kept a struct from being cleared.
  Both were refused with `ErrInvalid`, and both are fixed: `TestStoredZeroOfAnOmittedFieldIsNoUnknownMember`, `TestOmittedStructWithAnEmptyListCanBeCleared`.
  Clearing is still refused if `UnmarshalJSON` decodes a member that stays.
- **Test.** `TestOmittedZeroStructKeepsUnknownMembers`.
