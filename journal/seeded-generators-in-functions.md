# Functions repeated the IDs of generators that init had seeded

**Problem.** Every run starts from the memory that the package had after `init`. A function that used `rs/xid`, or a package-level
`rand.New(rand.NewSource(time.Now().UnixNano()))`, therefore got the same ID each time: 20 commits left one object. Only the runtime's own generator was reseeded.

| option | result |
|---|---|
| Initialize such a module again for every run | Our first plan. It passes a test of 20 calls, and **still loses data**. `math/rand` has 2^31 seeds, and `xid` gets 24 random bits per second, because host name and process ID are constant in the sandbox. In a native simulation of a million calls at 1,000 a second, the seeded generator repeated 225 first values and `xid` 26. A seed in seconds repeats nearly all. |
| Initialize each instance separately, and never reset it | Runs would see each other's data, and instances that start in the same second can share a seed. Rejected by reasoning. |
| Fail a run that changes memory which depends on the seed | Misses a random prefix with a counter from 0, and a filled UUID pool: a run only reads their random part. Rejected by reasoning. |
| Run each call in two differently seeded images, and compare | Exact for each call, but it doubles their cost, needs a replay of all reads, and fails only in production. Not built. |
| **Refuse a module whose initialization reads the wall clock or random values** | Chosen. It costs nothing per call, and the author hears of it at the deployment. |

**Detection.** The host alone cannot tell: the runtime reads the clock in each garbage collection, and `math/rand` makes no system call. So the instrumenter finds
`time.Now`, `crypto/rand`'s system call and the sources of both `math/rand` packages by name, in the table that the runtime keeps for stack traces. Their entry stores which package's
initializer is running. That needs nothing from the guest library, so it also covers modules that are already stored.

`log` and `log/slog` may read the clock, since their output is discarded. `time.LoadLocation` does not use `time.Now`. A module that imports the standard library
(without `go/`, `debug/` and `plugin`), protobuf, YAML and OpenTelemetry's API is accepted, and so are this repository's functions.

**Costs.**

- A harmless `var startTime = time.Now()` is refused too. It cannot be told from a seed.
- The instrumented code has changed, so each server compiles its modules again at the upgrade. A test of the upgrade that did not wait for that had a call time out.
- A stored module that breaks the rule stays listed and backed up, but its calls fail with the same message.
- A counter from a constant, or a generator with a constant seed, is not detected. It looks like any other package-level variable, and outside the sandbox it repeats its values in each process too. Nor is a seed from `hash/maphash` or from a map's order.

**Test.** `TestInitializationMayNotUseTheClockOrRandomValues`.
