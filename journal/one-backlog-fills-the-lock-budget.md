# The backlog of one hot object starves the other contended objects of its server

- **Found by** an independent test of the core, on real servers.
- **Symptom.** While 12,000 updates waited for one object, another object of the same leader fell from 1,400 to 50 commits a second, and its updates timed out. With 7,000 there was no error.
- **Cause.** A server admits 8,192 lock requests in all, with no share per object (`admitLockRequest`). A refused request backs off for 0.5 to 1 s, while the backlog's retries take the free slots.
- **Open.** No fix has been tried. One would reserve a part of the budget for objects with few waiting requests.
- **Test.** `TestBacklogOfOneObjectLeavesLockRequestsForOthers`, which is expected to fail. It uses a budget of 256; with 2,048, the same load meets its limits.
