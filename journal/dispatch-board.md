# The dispatch board under faults

## Problem

A review of the board found that it lied: two windows both reported the same load as moved, and it showed "Live" over stale data with three servers down.

## Decisions

| fault | cause | fix, and what was rejected |
|---|---|---|
| Both of two concurrent moves "committed" | They did, one after the other: the function took only a destination. | A move names the truck on which the user saw the load. A version would also refuse after an unrelated edit. |
| "Live" during an outage | The TypeScript watcher kept the last frame's `consistent` flag across subscriptions, so the first progress report to a new server made it current again. | The flag belongs to the subscription. `onCurrentChange` replaces the board's polling of it. |
| Rows shift during a drag | Frames were applied at once. | They are held until the drop. They are not held while a load is merely selected, which can last indefinitely under a "Live" label. |
| A refusal far below the view | It was only in the sidebar. | A notice fixed to the viewport. |

The servers' state comes over a WebSocket. Server-sent events would use up a browser's six connections to one HTTP/1.1 origin with six windows.

## A response that took over 2 s never arrived

The answer to a ping waited behind the download, so the client closed the connection and asked again, forever. Node.js could count the socket's
bytes, but a browser reports no progress within a WebSocket message. The gateway therefore sends large messages in chunks of 16 KiB to clients that ask for that.
