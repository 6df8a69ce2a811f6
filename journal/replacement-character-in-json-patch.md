# JSON Patch misread strings with U+FFFD and an escape

- **Found by** a model-run test.
- **Symptom.** With a stored `"M\ufffdller"`, a `test` of the equal string failed, and an `add` stored the member twice. `ModifyJSON` took the string for a loss.
- **Cause.** `encoding/json` decodes every lone surrogate to U+FFFD. To keep those apart, any string with that character was compared by its escaped text.
- **Options.** Keeping the text only if it has a lone surrogate still separates `\ud800` from `\uD800`, and confuses it with `\\ud800`.
- **Fix.** Strings are decoded with three bytes of their own for each lone surrogate, so exactly the spellings of one string are equal. TypeScript compares UTF-16 strings, and was right by reading.
- **Cost.** None for a string without escapes, which is still not copied.
- **Tests.** `TestPatchComparesStringsByTheirCodeUnits` and `TestEscapedReplacementCharacterIsNoLoss`.
