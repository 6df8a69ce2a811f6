# A watch on a link that is slower than its changes gets no frame (open)

A model-run test found it.

## How it shows

A watcher has 500 objects of 1 kB, and a link that carries them all in 1 s. While they are rewritten 1,500 times a second, it reloads every 2.7 s, and `Next` neither returns nor fails.

## Cause

A backlog keeps every version of a key, and `takeChange` drops it at 1 MiB while the window of frames is full. During each reload the server fills the window with inconsistent frames.
The backlog overflows before they have arrived, so the server asks for another reload.

## Next idea

Keep only the last version of each key in a blocked backlog, and bound the window by the link's rate. Without the limit of 1 MiB, a trial build delivered a frame every 1 to 2 s.

## Test

`TestWatchOnALinkSlowerThanItsChangesGetsConsistentFrames` in package `watch`, which is expected to fail. It passes with 300 writes a second.
