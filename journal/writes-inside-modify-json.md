# ModifyJSON discarded the writes of its function

- **Found by** an independent test of applications.
- **Symptom.** An `AddRef` or `RemoveRef` inside the function was lost, and `Update` returned nil.
- **Cause.** `ModifyJSON` wrote back what it had read before the function. Reading the references again fixed that, but left the value: a `Put`, or a nested `ModifyJSON` of
  the same key, as in a transfer from a truck to itself, was still overwritten.
- **Fix.** If the function has changed or deleted the key's value through the transaction, the write is refused with `ErrInvalid`, in Go, TypeScript and functions.
  A merge was rejected: two increments of one field have no right result.
- **Cost.** One comparison of the value.
- **Tests.** `TestModifyJSONKeepsReferencesThatModifyAdds`, `TestModifyJSONRefusesToOverwriteAValueThatModifyWrites`, and `errors.test.ts`.
