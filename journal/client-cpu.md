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

# Second round: 40 us per commit

**Problem.** T1 needs 90,000 commits a second from 4 cores, so about 40 us each. It took 75 to 117 us.

The servers could not saturate the driver, and an idle driver's wake-ups hide everything else. So most figures
below are against a stub server (e1c28c9, `internal/workload/stubserver`, removed since). It keeps versions,
refuses stale reads, invalidates, and answers reads after 1 ms and commits after 3 ms. It has no reservations, so
a commit takes 1.24 attempts.

```sh
qgraph bench reassign --address STUB --steps load
qgraph bench reassign --address STUB --steps run --concurrency 1024 --hot-uniform --warm-up 2s --duration 3s
```

## Roofline

An estimate from the machine's unit costs, per commit:

| | count | us |
|---|---|--:|
| socket writes, with the loopback delivery | 0.3 at 20 us | 6 |
| socket reads | 0.3 at 7 us | 2 |
| resuming a goroutine whose memory has left the L2 cache | 3.3 times about 6 dependent misses of 0.25 us | 5 |
| memory that the application keeps: objects, keys, statistics | 2 KB | 3 |
| encoding, decoding, hashing, checks, the driver's logic | | 6 |
| **total** | | **22** |

1,024 transactions have about 7 MB of stacks and state, and a core has 1 MiB of L2. Every first access after a
response is a miss, and a miss in each call is 1.5% of the whole. That is why the profile is flat.

## What each change gained

Client CPU per commit in us. Each row is one series of alternating runs on an 8-core virtual machine, with the driver on
four cores (first three rows) or two. The host's speed drifted by up to a factor of two, so rows are not comparable.
Some series are sorted, so the runs in a row are not pairs.

| change | before | after |
|---|--:|--:|
| Purge the cache's tombstones; edit values in place; a context per worker | 82, 75, 66 | 74, 62, 70 |
| Encode requests at once, write from the caller, decode in the caller | 64, 55, 56 | 66, 60, 64 |
| Pooled memory per transaction, and no store of a read that is then overwritten | 66, 60, 64 | 57, 51, 51 |
| Prefetch the stack and the transaction after a wake-up | 63, 61, 59, 58 | 61, 51, 49, 48 |
| That, plus polled contexts and prefetched channels and stripes | 63, 62, 55, 46 | 48, 47, 46, 44 |
| [Sampled cache admission](client-cache.md), against five real servers | 65, 61, 60, 58 | 53, 52, 51, 47 |

- The second row gained nothing by itself, and may have lost. It is what allows the third: no request is kept after
  its call, and a response can be decoded into the caller's memory.
- The earlier conclusion that pools do not help was right for one pool. It takes all of the entries, messages and
  bytes: allocation fell from 21% of the profile to 8%.
- **Polled contexts.** A `select` on the response and the context took 5 to 7% of the profile, with a shared context and
  with one per worker alike. With 16 or more calls in flight a call now waits on its channel alone, and the connection's
  25 ms tick checks the contexts. A deadline within a second still gets a `select`. The contexts per worker were removed again.

All together, with the same five new servers on 16 cores and the driver on 4, in turn:

| driver | client CPU, us | txn/s, thousands | attempts | server CPU, us |
|---|--:|--:|--:|--:|
| released | 79, 86, 90 | 38.5, 37.1, 39.3 | 1.10, 1.10, 1.10 | 238, 241, 256 |
| new | 53, 55, 57 | 38.8, 51.6, 55.2 | 1.08, 1.07, 1.07 | 226, 203, 204 |

**The 40 us were not reached reliably.** Saturated, the same code took 34 to 53 us in one series and 64 to 80 in another, on a slower
host. Of an unsaturated driver's time, a fifth is system calls, and an eighth is the scheduler waking idle threads.

## No gain

| change | without | with |
|---|--:|--:|
| The reader prefetches each waiting goroutine's stack; the cost moves to the reader | 66, 80, 64, 65, 65, 71 | 81, 69, 68, 63, 63, 65 |
| Batches of half the calls in flight instead of a quarter (real servers) | 52, 47, 46, 44 | 48, 46, 45, 44 |
| The server delays a busy client's responses by up to 1 ms (881990b), driver on 2 cores | 48, 53, 55, 51 | 50, 47, 57, 58 |

The last one halved the client's reads, from 44,000 to 23,000 a second, and saved an idle driver on 4 cores 4 to 16%. It
raised no throughput, and it adds latency, so it was reverted.

## Attempts per commit

With 1,024 transactions in flight on 2,000 depots, most conflicts are inherent: a depot is read and not yet locked for about
one call's latency. Stale cached copies caused about a sixth of them, which sampled admission removed (1.128 to 1.107).

# Third round: deletions

An optimization stays only if it is worth 10% by itself on `regional`. Each row removes one from the same driver. The machine was quiet, the driver had 4 cores and five servers had 16:
`regional --groups --hot-uniform --clients 4`, 256 in flight, three runs of 1.5 s in turn, at 25,000 to 37,000 txn/s.

| removed | client CPU per commit, us | decision |
|---|--:|---|
| nothing (first and last in each round) | 89, 92, 84, 92, 91, 86 | |
| memory prefetching | 91, 100, 93 | deleted |
| that, and the private hash table for a Go map | 91, 91, 91 | deleted |
| polled contexts | 84, 96, 87 | deleted; a cancellation is noticed at once again |
| pooled transaction memory and its arena | 95, 102, 106 | kept |
| hand-written encoding of an object's references | 108, 107, 106 | kept |
| all of these | 106, 122, 95 | |
| the goroutine that flushes below 16 calls | 93, 91, 89 | kept, because servers received 15% more frames without it |

`reassign` has more transactions in flight and three wake-ups each, so it pays more. On a busy machine, four drivers ran at the same time on the same four cores, each with
its own keys, 256 in flight and 5 clients. That gives them the same noise; runs in turn differed by a factor of two.

| driver | client CPU per commit, us |
|---|--:|
| 141b739 | 155, 138, 136 |
| before the deletions (5b882fa) | 151, 133, 129 |
| after them (a30f420) | 160, 147, 148 |
| 40abde7 | 157, 151, 142 |

So the three deletions together cost `reassign` 6 to 15%. With 400 in flight and 8 clients, 40abde7 took 164, 154 and 160 us, and 141b739 took 174, 159 and 155.
Prefetching the stack and the transaction after each wake-up gave 147, 148 and 150, and stayed deleted.

Against its own servers, 141b739 took 52 to 55 us on the quiet machine, and this client 81 to 85 (`--concurrency 1024`). Most of that gap is not the client's code: a commit
needed 1.23 runs instead of 1.07, and the released driver needed 1.20 against the same new servers.

## Why 50 us is missed

| `regional --groups --hot-uniform`, 256 in flight, quiet machine | client CPU per commit, us | txn/s, thousands |
|---|--:|--:|
| 64 clients | 102, 113, 101 | 26.5, 27.2, 27.8 |
| one client with `--warm-cache` | 73, 71, 67 | 35.1, 38.2, 38.1 |

64 clients have 320 connections for 256 transactions, so nothing is batched. Two socket writes, two reads and their wake-ups are nearly half of that profile, which is about 50 us alone.
One client's profile is flat: system calls 8%, map lookups 5%, and nothing else above 4%. A transaction allocates about 10 KB, half of it the copies that the application owns.

## A client's conflicts with itself

A warm client ran 1.12 times per commit, because its transactions used the copies that its own commits in flight were overwriting. Such a copy is now hidden until the response,
and the leader answers the read with the new version. That took the runs from 1.115 and 1.117 to 1.043 and 1.042, and `Prepare`s from 1.36 to 1.27, for up to 0.2 more requests.
