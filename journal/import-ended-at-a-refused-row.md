# One row that a schema refused ended an import

**Found by** a model-run test of the operator's tools.

**Showed as** 500 to 760 of 998 valid rows stored, and an error without a line. The runbook's repair would likewise have stopped halfway at
an earlier value that the present schema refuses.

**Cause.** The loader halved only a batch that was too large. Any other refusal failed it, and cancelled the batches in flight.

**Fix.** An import also halves a batch that is refused as invalid. A single row that is invalid or too large is a bad row, with its line.
A restore still fails on one, because it must not skip an object.

Checking rows in the client would need every schema and index there, and would race with their changes. Taking the key from the refusal
would save transactions, but a refusal need not name one.

**Cost.** About twice the logarithm of a batch's size in transactions for each refused row, and two per row if all are refused. A row in the
temporary file has a few more bytes. Neither was timed.

**Test.** `TestImportSkipsOnlyTheRowsThatServersRefuse`.
