# A watch on a link that was slower than its changes got no frame

A model-run test found it.

## How it showed

A watcher has 500 objects of 1 kB, and a link that carries them all in 1 s. While they were rewritten 1,500 times a second, it reloaded every 2.7 s, and `Next` neither returned nor failed.

## Cause

A backlog kept every version of a key, and was dropped at 1 MiB while the window of frames was full. During each reload the server filled the window with inconsistent frames.
The backlog overflowed before they had arrived, so the server asked for another reload.

## Fix

A blocked backlog is compacted to the last change of each key below the frontier, from 256 KiB on and whenever it has doubled. That is never more than a reload would transfer. As for a frame, the low watermark rises,
so no cut among the omitted changes is shown. The real watcher then got about one frame a second, and never reloaded.

**Cost.** A blocked watcher may keep up to 16 MiB instead of 1, within the server's limit for all backlogs. The window still does not follow the link's rate, so that client's own updates wait about 3 s behind its frames.
`TestFramesDelayOtherResponsesOnASlowLinkByAtMostOneReload` shows that, and is expected to fail.

## Tests

`TestWatchOnALinkSlowerThanItsChangesGetsConsistentFrames` and `TestNoSnapshotAmongTheChangesThatACompactionHasOmitted` in package `watch`. With a build that compacted at every change, 700 of the simulator's seeds showed no wrong frame.
