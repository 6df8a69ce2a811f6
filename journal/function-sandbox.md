# The engine that runs functions

**Problem.** One depot should serve 20,000 calls a second, so a run has 50 µs. A faulty function must harm nothing, and a reused instance must leak nothing.

The workload is the reassignment of `bench regional`: four 200-byte objects with about 30 references, read in two steps and written. All runs share one
transaction, like a batch. Times are µs per run, host included, over three runs on an idle 32-core AMD EPYC virtual machine, at commit `a3f39e5`:
`go test ./internal/server/sandbox -run XXX -bench .`

| values | linked into the server | **wazero** | worker process |
|---|--:|--:|--:|
| binary | 10-11 | 46-53 | 72-128 |
| `DecodeJSON` and `PutJSON` | 14-16 | 84-91 | 119-132 |
| `ModifyJSON`, with an unknown member | 26-32 | 137-181 | 414-520 |
| `encoding/json` | 24-29 | 215-240 | 156-236 |

Linked functions need a restart, and cannot be stopped. The worker (`a3f39e5`) is the same guest code, native, behind pipes. Its writes did not wait for a response,
it reset no memory, and it could open files. It still lost except with `encoding/json`, because each read switches processes twice. A worker with its own cache and
session would be near the first column, but has no portable isolation. We chose wazero.

After two later changes, the four rows take **38-46, 75-92, 119-133 and 163-194 µs. Binary values meet the target, and JSON misses it.** The same code
differed by up to a third between two machines, so small differences mean little.

## Each run starts from an image

An instance per caller does not scale to 30,000 callers, and a new instance takes 5 to 7 ms, nearly all in page faults. So each store to memory marks a 1 KiB card, and the host
copies the marked cards back from an image. That copy is 5% of a run's profile.

We expected to pay for this. But without the barrier and the reset, a binary run takes 79-99 µs, and a `PutJSON` run 120-169. Presumably that is the guest's garbage collector,
which never starts in a heap that is reset, and colder memory.

Three consequences needed code:

- Lazy caches would be rebuilt by every run, so the guest fills those of JSON, protobuf and the allocator before the image is taken.
- Every run would draw the same numbers from `math/rand`, so each reseeds the runtime's generator. That depends on the generator's layout, and a deployment fails if it is not found.
- The host's own writes marked no cards at first, so a caller's argument survived in free memory. A test that compares all memory with the image found it. wazero's WASI has the
  same fault, so the sandbox implements the ten system calls that Go needs.

## Limits

Fuel only makes the guest call the host about every 0.1 ms. The limit is the sum of those intervals, each capped at 2 ms. A limit in fuel would vary a hundredfold in
time, and plain wall time would fail correct functions on a paused server. Reads have their own limit, because `GetMany` of one large key, repeated, allocates on the host.

## Speed, part by part

| change | gain | measured |
|---|---|---|
| Forward jumps bypass Go's dispatch table | 9% binary, 12% `PutJSON`, 20% `encoding/json` | interleaved in one process, busy machine |
| A function's entry bypasses it | 2 to 5% | the same |
| With that, the host reads and writes a guest's `[]Ref` directly | binary from 52-60 to 38-46 µs | three alternating runs, idle machine |
| One bounds check for a whole stack frame | none; dropped | the same |
| Applying data segments once | a new instance from 9.6 to 6.8 ms | single runs, busy machine |
| A JSON fast path (`client/fastjson`) | `PutJSON` from the fourth row above to the second | the table |
| `ModifyJSON` splices changed fields into the text | from 865 to 109 µs, and natively from 116 to 29 | single runs, busy machine |

The JSON fast path passes everything unusual to `encoding/json`, errors included, and a test compares the two on 30,000 mutated texts. We tried no other JSON library, because the
helpers must keep exactly their results. The guest's profile is now flat: allocation has a fifth, and no function over 8%.

## On the path of a real call

With the [queue](call-queue.md), the run is most of a hot call's time. About a quarter of the guest's time went into allocating and decoding the results of reads, and the host decoded
each object only to encode it again. Now the host copies the stored bytes into preallocated memory of the guest, and writes the `Object` and `Ref` values there itself.

| µs per run; single runs on a busy machine | linked | before | after |
|---|--:|--:|--:|
| binary | 11-13 | 40 | 23 |
| `DecodeJSON` and `PutJSON` | 16-17 | 63 | 56 |
| `ModifyJSON` | 27-28 | 100 | 70 |
| `encoding/json` | 28-29 | 138 | 113 |

With pointer fields, an eighth of the guest's time was `reflect.New` looking up `*int64` in a `sync.Map`. The JSON fast path now avoids that lookup.

We then linked the benchmark's function into the server, in a temporary build, and compared the engines with `bench regional --groups --call`. These are single runs of five servers on four
cores of an overloaded machine:

| | wazero | linked |
|---|--:|--:|
| One depot: calls/s | 6,370 | 7,880 |
| All depots: server CPU per commit, µs | 466 | 428 |

No engine can beat linked code, so the sandbox is not what misses 100 µs per commit. wazero stays.
