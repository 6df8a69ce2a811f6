# A read right could store call results

- **Found by** a reading of the code, and reproduced on real processes.
- **Symptom.** A token with only `--read` called a function with an idempotency key. Each such call committed a record with a result of up to 64 KiB, for 24 hours.
- **Cause.** A read right allows a call, and the server writes the record itself, past the check of the function's writes.
- **Fix.** A call with an idempotency key needs a write right, or the call right for that function. Any other call cannot write, so it is safe to repeat without a key.
- **Cost.** A reader that sets a key on every call is now denied, as its HTTP commit with a key is.
- **Test.** `TestReaderStoresNoCallResultUnderAnIdempotencyKey`.
