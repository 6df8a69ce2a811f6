# One server's death under 20,000 watchers failed writes

A model-run test found it.

## How it showed

20,000 Go clients each watch 10 objects on five servers, and together write 300 times a second. One server is killed. With the servers on five cores and eight drivers on two others,
writes failed for about 20 s. The servers had up to 32,000 connections, already before the kill.

## Causes

- Each watcher asks its server once a second. If that took about 50 ms, its client dialled another server, and soon all of them. When the timeout passed, it dialled them all again.
- **The slow party was the client.** During the storm a server used 38% of a core, and the drivers' cores were full: the watchers' calls alone take about 63% of them. Go runs a timer's goroutine before those that
  wait for sockets. So ticks were punctual while answers lay unread, and clients blamed their servers. Their pings and dials then took the rest of the CPU.

## Fix

1. While only watchers wait, a client dials only after the timeout, and one server in the first second. Others dial at most half of the servers, but two to four, in that second. A late standby causes no further dial.
2. While only watchers wait, it ticks every 100 ms instead of 25.
3. Its timers yield to the runnable goroutines. The failure detector then counts the process's own backlog as a local stall.

The TypeScript client waits 250 ms longer, and 1 s between dials, while only watches wait. The Python client dials one server at a time.

| build | failed writes of the first driver, later than 5 s after the kill | dials of 100 simulated clients |
|---|--:|--:|
| before | 375 (on a busy machine), 250 | about 600 |
| 1 | 0, 1, 8 | 124 |
| 1 and 2 | 21 | |
| all three | 0, 0, 0 | |

**Wrong guesses.** A limit of four dials for all clients left over 340 in the simulator. Slower ticks without the yield were worse: in one run at half the size, dials took 48% of the drivers' CPU, and 641 writes failed.
With the yield, ticks fell from 11 to 16% of that CPU to 3%.

**Cost.** A client that only watches leaves a silent server after about 500 ms instead of 100 to 300, and up to 1 s later if the next one is silent too. Another client waits that second only after three to five silent servers.
These figures follow from the timeouts, and were not measured.

## Tests

The simulator's `TestClientsDoNotMultiplyTheirDialsWhileAllServersAreSlow`; `TestWatchersAloneWaitLongerBeforeAPing` and `TestUnreadAnswerCausesNoDial` in package `connpool`;
and "a client that only watches dials one other server while all are slow" in the TypeScript client.
