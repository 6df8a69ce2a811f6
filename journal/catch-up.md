# Flow control for transfers

**Problem.** A sender counted a transfer only until its last chunk was sent. Small shards have one chunk, so all 1,024 were sent at once. Each
waited on its own goroutine for the store's write lock, ahead of the write that saves installs. After 30 s both ends gave up and started again,
while the abandoned writes stayed queued. The queue then never fell below 30 s, even with a whole core.

**Why the tests missed it.** The simulator's disk runs any number of writes in parallel, its shards were few, and its faults end long before
30 s. The audit's servers have little data to catch up on. `TestTransfersWaitForAStalledReceiver` now stalls a disk for 70 s.

**Design.** The receiver writes one batch at a time, so an abandoned transfer is dropped before its write. It withholds acknowledgements when its
buffer is full, and repeats the last one so that the sender does not time out. The sender has a window per receiver. The metadata has its own chunk:
its acknowledgement waits for the install, and would otherwise hold the window. A longer timeout alone would only move the threshold.

Failed: refusing new transfers at twice the buffer size, with a fixed backoff of 100 ms. A refusal frees the sender's window, so it sent 811 MB
to the stalled receiver, against 49 MB before. Reads now count towards the window, refusals start at four times the size, and the backoff doubles.

## Measured

Five servers with `--cpus 1`; one is killed, 300 MiB are written, and it restarts. One run each, on a shared machine with a load average of
up to 100, so the times are rough. The first row is `go test ./internal/server -run Throttled -long -v`.

| case | version | ready after | received | peak memory | disk |
|---|---|--:|--:|--:|--:|
| a tenth of a core for 150 s, `--memory 256MiB` | 141b739 | 23 of 1,024 replicas at 213 s | 2,721 MiB | 1,437 MiB | 1,337 MiB |
| | now | 156 s | 340 MiB | 147 MiB | 308 MiB |
| not throttled | 141b739 | 16 s | 403 MiB | 368 MiB | 303 MiB |
| | now | 13 s | 302 MiB | 250 MiB | 304 MiB |
| `--memory 64MiB`, 88 MiB written meanwhile | 141b739 | 30 s | 679 MiB | 157 MiB | 430 MiB |
| | now | 33 s | 362 MiB | 88 MiB | 342 MiB |
| throttled, 4 shards | 141b739 | 18 s | 304 MiB | 118 MiB | 301 MiB |
| | now | 28 s | 300 MiB | 123 MiB | 301 MiB |

With 64 MiB, a server that only took the writes and sent transfers peaked at 91 MiB too. Wrong guess: that suspicions of the throttled server
would restart the four large transfers on 141b739. That run showed no restart. A suspicion now only pauses a transfer, for up to 5 s.

## Four writes at once

One write at a time left a receiver waiting for the compression and the three syncs of each batch. It now writes the batches of up to four transfers at once, within the same buffer, and both ends allocate items in slabs.
The two changes were measured together. One of five servers with `--cpus 4` was emptied, and received 672 MB in 2.77 million objects, without other load. The servers shared eight cores, and the versions alternated.

| `--memory` | version | ready after, s | receiver's peak memory, MiB |
|---|---|--:|--:|
| 256MiB | before | 6.7, 7.2, 6.5 | 186 |
| | now | 3.7, 3.0, 3.4 | 215 |
| 1GiB | before | 5.0, 5.5 | 413 |
| | now | 2.5, 3.0 | 471 |

The receiver now uses about 2.5 of its 4 threads, and each sender a third of one. So more sources than a ring's four would not help. Sending tables instead of items would spare the receiver's CPU, but a table also has other shards' keys and deleted versions.
