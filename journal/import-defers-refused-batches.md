# An import defers the batches that a unique index refuses

**Problems.** A valid file failed because the loader [reorders rows](import-order-and-unique-indexes.md). And a violation cancelled the batches in flight, which could still commit:
the new test saw 2,490 rows reported and 5,707 stored.

**Decision.** A refused batch, and every later batch of its block, is kept. At the end of the input, or at 16 MiB, the loader waits for the other batches and then writes the kept rows in input order,
one transaction at a time. A file without violations takes the same path as before. A violation is final only in that phase, when nothing else is in flight, so its count is exact. After any other error the count is "at least".

The rows of one key share a transaction, because a later row of another key may already hold the value of an earlier one. That can put a key after one that needs its value, so refused keys are found by halving,
and repeated while any other succeeds. A pass gives up after 256 refused keys.

| option | why not |
|---|---|
| Always write in input order | The earlier prototype took 10.3 s instead of 3.7 s. |
| Let the batches in flight finish, and fail | It corrects only the count. |
| Halve each refused batch at once | Two transactions per refused row, before the rows that free its values have been written. |

**`--type`.** `--type weight=number` matched the column `WEIGHT`, and stored `WEIGHT`. It is now refused. Storing `weight` instead would silently change what an existing script writes.
`--type ref:LABEL` now applies within `refs`, but only to numbers and to the exact label, which avoids both reasons for which it [was undone](import-refused-its-advised-type.md).
