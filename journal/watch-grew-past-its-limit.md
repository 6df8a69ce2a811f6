# A watch grew past 100,000 objects, and a later restart ended it

**Found by** a model-run test of the documented limits.

**Showed as** watches in all three clients that followed a prefix from 90,000 to 120,000 objects, and then ended as too large in a rolling restart.

**Cause.** Only a load checked the limit, so the refusal came at an arbitrary time, and during a failure.

**Fix.** Each frame checks it, with a load's count. In Go every later `Next` returns the error too, because the application has not got that frame.

**Rejected without a trial:** reloads without a limit. The limit bounds a client's memory, and an HTTP caller that reconnects opens a new watch.

**Bytes.** The 64 MiB of an HTTP watch had the same flaw. The gateway's watcher now keeps the size of each object, and each frame checks their sum (`TestWatchEndsOnceItGrowsPastItsBytes`).

**Tests.** `TestWatchEndsOnceItGrowsPastTheLimit`, and "a watch ends once it grows past 100,000 objects" in TypeScript.

**Cost.** A watch beyond the limit ends at once, where it worked until its next load.
