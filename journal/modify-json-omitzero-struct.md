# `ModifyJSON` erased the unknown members of an `omitzero` struct

- **Found by** an independent test of the clients.
- **Symptom.** `truck.Cargo.Kg -= 1200` turned `{"cargo":{"kg":1200,"seal":"S-77"}}` into `{}`.
- **Cause.** The encoding omits a zero struct, as it does a nil pointer or a deleted map entry. The merge removed all three.
- **Fix.** The merge follows the Go type. It keeps an omitted struct field that has unknown members, and sets its declared fields to zero.
- **Cost.** A lookup by reflection for each changed object or array.
- **Test.** `TestOmittedZeroStructKeepsUnknownMembers`.
