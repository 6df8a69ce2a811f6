# An index build on large objects never ended

**Found by** an independent test of the clients.

**Showed as** 0% after 200 s for 6,000 objects of 250 KB, with a peak of 1,360 to 1,570 MB under `--memory 512MiB`.

**Cause.** A batch had 512 objects of any size, on 16 cursors at once. It timed out, and was repeated at the same size. Expiry reads its batches alike.

**Fix.** A read that has fetched 4 MiB and still lacks objects halves the batch. A listing does not tell sizes, and batches of 4 objects would be safe
but slow down every ordinary build. In the tester's script the build then took 83 s on a busy machine, with a peak of 851 MB, against 441 MB after the load.

**Cost.** Halving fetches large objects about twice.

**Test.** `TestIndexBuildFetchesLargeObjectsInSmallBatches` in the simulator.
