# Client CPU per commit

**Problem.** In T1 the driver has 4 cores, so 64,000 txn/s needs under 60 us per commit. It took 93 to 140 us.
A profile at 30,000 txn/s had socket writes at a fifth, reads and thread wake-ups at another fifth, allocation at
an eighth, and nothing else above a twentieth.

## What each change gained

One binary with a switch per change, on a quiet 32-core machine, three runs each in turn:

```sh
taskset -c 16-19 qgraph bench reassign --pin-servers 0-15 --concurrency 1024 --hot-uniform --warm-up 2s --duration 4s
```

The machine's speed drifted, so the last column divides by the servers' CPU in the same run.

| | client CPU per commit, us | txn/s, thousands | client / server CPU |
|---|--:|--:|--:|
| before | 110, 94, 93 | 22.8, 29.8, 29.8 | 0.41 |
| all four changes | 83, 73, 70 | 27.9, 31.8, 31.4 | 0.34 |
| without delayed batches | 88, 82, 77 | 29.6, 31.8, 32.4 | 0.38 |
| without huge pages | 101, 86, 75 | 25.8, 29.5, 32.2 | 0.38 |
| **without cache overwrite and worker contexts (kept)** | 79, 70, 80 | 30.8, 32.1, 28.5 | 0.35 |

- **Delayed batches, 11%.** With 16 or more calls in flight, a connection holds its batch until it has a quarter of
  them, for at most 2 ms. An eighth and 1 ms gave 83, 80, 78 us; a third and 4 ms gave 78, 70, 75. The middle was kept
  because a longer delay is the worse failure when the calls in flight wait for a dead shard. A request whose
  transaction others queue behind is never held. Added after these runs: a response that leaves few calls in flight
  also sends the batch, so that the tail of a burst does not wait.
- **Huge pages, 11%.** This is a setting of the driver's process, and the peers' drivers get it too. An application
  gains it only where the kernel gives huge pages to every process.

On an 8-core virtual machine, with the driver on two cores and 10,000 txn/s, the changes gained nothing: 102, 98, 105 us
before and 102, 103, 103 after.

The 60 us were not reached. The servers limited these runs, so the cost at 64,000 txn/s, where batches are larger, is not known.

## Dropped, because the gain was within the noise

| change | with | without |
|---|--:|--:|
| A write overwrites the cached copy of its read in place (CPU us, `BenchmarkUpdate`) | 48, 54, 39, 31 | 51, 47, 32, 37 |
| A pool for a transaction's entries, 900 B less allocated (the same) | 48, 54, 39, 31 | 51, 42, 31, 40 |
| A context per worker, so that selects share no channel (8 cores) | 102, 103, 103 | 85, 105, 106 |
| The reader, not a new goroutine, flushes the woken callers' requests (8 cores) | 105, 112, 100 | 99, 107, 103 |
| No flushing goroutine at all below 16 calls (8 cores, 5,000 txn/s) | 266, 263, 267 | 280, 265, 262 |

The guess was that allocation, about 9 KB per transaction, would matter most. It is spread over a dozen sites, and
removing a tenth of it cannot be measured. Frames matter more: at 10,000 txn/s on 15 servers, where a client sends each
read to its leader, a commit costs the client 700 us. In a profile of such a run, two thirds were system calls and the scheduler.

The home server's side was left alone. For one commit, `wire.CheckRequest` takes 0.7 us and allocates nothing, and decoding
takes 2.5 us, of over 200 us of server CPU.

## A bug that the profile showed

Huge pages were requested by advising one untouched allocation of the heap's size. In one of three profiles it overlapped
memory that had been used, so the runtime zeroed all 4 GiB, which took 3 s. Servers used the same code. It now
advises chunks of 32 MiB.
