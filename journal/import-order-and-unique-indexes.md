# `import` reorders rows, so a valid file can violate a unique index

- **Found by** an independent test of the operator's tools.
- **Symptom.** A file deleted 2,000 trucks and created 2,000 with their plates. It failed with a unique violation, and so did the reruns that the error advised.
- **Cause.** The loader batches rows by shard and commits the batches concurrently. Two batches can each need a value that the other frees, so retrying them cannot help.
- **Attempt.** A prototype wrote the rows in input order, one transaction of 1,024 at a time, and imported that file. But 100,000 indexed rows took 10.3 s instead of 3.7 s,
  and a rerun 9.5 s instead of 1.6 s (single runs, three servers, 1,024 shards, busy machine). Each transaction also spans most shards, and applying this only to
  uniquely indexed keys would make every import depend on the index catalog. It was not tested with concurrent writers or faults, and was not kept.
- **Open.** The error and the manual now say to import the rows that free values first. That import succeeds.
- **Test.** `TestImportReusesUniqueValuesThatEarlierRowsFree` is expected to fail. It also checks the advice.
