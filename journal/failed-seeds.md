# Two kinds of failed seeds (open)

The [last check](last-check.md#seeds) found both in the simulator. Neither was shown on real servers, and no fix was tried.

## Updates keep refusing each other's commits

In the seeds 1085592 and 1089953, an update without a deadline had not finished 30 s after the faults. It kept getting a grant for a hot object and running its function, while commits were refused with `CODE_LOCKED`.
The functions query an index under the lock. In the first seed the refused key is an index entry, which another transaction's grant covers. The cause is not known beyond that.

`TestUpdatesThatQueryUnderALockFinishAfterTheFaults` runs the first seed, and is expected to fail.

## Changes expired below the maximum size

In the seed 1080601, a server expired changes although it stored only 5,554 bytes of later ones, under a limit of 8,192. Three blocks of its change log were damaged.
We have not found whether the server or the audit counts wrongly. A reader of such changes gets `ErrCursorExpired`, and skips nothing silently.

`TestNoChangeExpiresBelowTheMaximumSize` runs that seed, and is expected to fail.
