# Skipping a failing batch dropped the backlog of other partitions

**Found by** a model-run test of the manual's recipes.

**Showed as** 3,809 valid transactions that were never delivered, after the manual's way to skip a batch of 424 in another partition.

**Cause.** The recipe was `consumer reset --after CURSOR`, which sets every partition to that cursor. A failing `--exec` ends the worker of all
partitions, so the others could not catch up first. The unacknowledged batches of a shared consumer are dropped in the same way.

**Fix.** The recipe runs a worker that saves a failed batch to a file, syncs it, and acknowledges it. No cursor is moved by hand, and the
batch's valid transactions are kept too. Refusing a reset that passes a partition's cursor was rejected: that is what a reset is for.

**Cost.** None.

**Test.** `TestRecipeSetsOnlyTheFailingBatchAside` runs the manual's text on an ordinary, a partitioned and a shared consumer.
