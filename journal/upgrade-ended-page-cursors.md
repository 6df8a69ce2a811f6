# The upgrade ended stored page cursors

- **Found by** a model-run test of compatibility.
- **Showed as** a lasting `invalid_argument` for the cursors of every unique and time index of b69ded6, and every `:nocase` index of 65449ab.
- **Cause.** Such a cursor has its index's ID, and the rebuild at cluster version 4 gives the index a new one.

| option | verdict |
|---|---|
| Accept any ID | Not built. The cursor of an index with other fields would give a wrong page. |
| Rebuild under the same ID | Not built. Entries are stored by ID, and both indexes exist for a time. |
| The replacement records its predecessor's ID | Chosen, if both have the same texts and those have one meaning. |

- **Fix.** `former_id` in the record and the catalog. A server that ignores it refuses the cursor, as before.
- **Still refused.** A position in a `:nocase` field with a character in or between the two cases of Cherokee, or with a hashed end. The corrected folding may move values across it.
- **Limit.** An object whose entry the rebuild corrects, such as one with a time that counted as null, changes its position as if it had been written.
- **Test.** `TestCursorOfAnEarlierReleaseContinuesAfterTheRebuild`.
- **Cost.** A few bytes per rebuilt index. Only cursors that were refused take the new path, so nothing was timed.
