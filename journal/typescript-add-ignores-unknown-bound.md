# TypeScript's `add` ignored a misnamed bound

- **Found by** an independent test of the clients.
- **Symptom.** In plain JavaScript, `tx.add(key, "free", -1, { minimum: 0 })` committed -1. A string for a feed's `prefixes` became one prefix per character.
- **Cause.** Only the type checker checked those arguments.
- **Fix.** Both are refused as "invalid".
- **Test.** `errors.test.ts`, "a misnamed bound".
