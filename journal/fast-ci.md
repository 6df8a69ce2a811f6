# A CI of minutes

**Problem.** CI took 43 minutes on 32 cores, and refused four of seven submissions, each for one or two tests. Its stages ran one after
another, each planted bug rebuilt the simulator, the end-to-end tests ran one at a time, and clusters shared cores with whatever else
`go test ./...` ran.

Most figures were taken beside eight other jobs, on a machine where one simulator seed cost 0.9 s of CPU under load and about a third of
that otherwise. Each was measured once unless it says otherwise, so they show only large differences.

Whole runs on 32 cores, with empty Go, linter and npm caches, and with the linter and SeaweedFS to install. Debian's packages and the Go modules were present.

| commit | time | CPU | failures |
|---|--:|--:|---|
| 024296e, the first concurrent version | 1,042 s | 12,700 s | Three tests, of which one showed a real bug and two ran on starved cores; lint; an outdated bundle. I ended the planted bugs early |
| 7de26cc | 593 s | 7,400 s | One test, in every run |

In the second run the 14 cores for compilers and simulators had little to do after 400 s, so clusters now get 20 cores instead of 18.
On six cores the stages run one at a time: with warm dependencies, the builds, lint, planted bugs and `go test ./...` took 1,011 s, and I ended that run there. Its two failures were regressions that also failed on 32 cores.
A whole run on two cores was not measured. From the CPU times and the clusters' waiting I estimate 80 to 90 minutes.
Plain `go test ./...`, with a warm build cache, took 196 s on 32 cores. Its two failures repeated in every run.
`scripts/test-commit-path` took 49 s and 200 s of CPU on six cores.

## Each change

| change | before | after |
|---|--:|--:|
| One binary for all planted bugs | 164 builds, 25 s each in the review | one build |
| The last detecting seed first, then its variants | 536 s on 27 cores, about 11,000 seeds | 193 s and 1,840 s of CPU, with a quarter of the seeds outdated |
| One `qgraph` binary for all tests | a link of about 10 s of CPU in each of 13 packages, again under `-race`, and for each TypeScript cluster | one link |
| Shared machine code | `TestServerThatMissedARemovalRunsNoCallAfterItReconnects`: 28.7 s, with its build | 10.8 and 10.4 s |
| No low memory limit in the simulator | `TestOverloadedHotObjectCausesNoRefusalOfOthers`: 53 s of CPU, half of it collections | 17 s |
| That, and `t.Parallel` in the simulator's other tests | 131 of 258 tests in 12 minutes on 3 shared cores | all in 98 s on 14 cores, 1,040 s of CPU |
| `GOGC=400` for the compiler | a cold build of `qgraph`: 441 s of CPU | 360 s |
| A process per cluster test | `test/e2e` ran one test at a time | up to 10 at a time |

`-vet=off` for `go test`, since the lint stage vets, was not measured by itself.

## Cluster tests

| option | outcome |
|---|---|
| `t.Parallel` and a semaphore | Not built. It needs an edit of every test, forbids `t.Setenv`, and limits the number of clusters without separating their cores |
| Compilers and simulators under `SCHED_IDLE`, on all cores | Not built. It would use the time that clusters leave idle, about half of their cores. But a starved compiler can hold a lock of the file system that a server's sync needs |
| A process per test, on leased cores | Chosen. No test changes, and a test has the same two cores on every machine |

The cost is that a package's tests share no memory. I missed that the sandbox's tests share a compiled module: each compiled it again, for
a minute under the race detector, 809 s of CPU in all. That package and the root package now run in one process.

A server has executors only from three threads on, which a lease of two cores would have hidden, so `clustertest.Start` asks for three.
The tests that load seven servers got four cores after one failed on two starved ones.

The parent process writes no test log, so `go test` no longer caches these packages' results. Those were wrong anyway, because the go command
cannot see that a test builds `cmd/qgraph`.

Machine code is shared through a variable that only the linker or a test sets. A flag or an environment variable would have let a production
server run code from a shared directory. There is no lock around a compilation, because a test may pause the server that holds it.
The `.wasm` files are still linked by each `qgraph function deploy`, which is what those tests test.

## Planted bugs

The overlay puts a guarded copy of a function's body, with the bug, at the start of that function. The copy is a function literal: in a
plain block, `:=` would shadow named results, and labels would be declared twice.

Saved seeds alone would help little, because any change of the protocol's messages changes every schedule, and a few bugs need over 1,000 seeds.
But most of a seed's chance to detect a bug lies in its cluster, its operations and its kinds of faults. The operations used to be drawn from the
schedule's stream. Now all three come from streams of their own, and a seed has variants that differ only in the schedule. After 25 minutes of changes to several mechanisms,
128 of 164 saved seeds still detected their bug, a variant detected 30, and 6 needed a full search.

## The simulator's memory

Its `TestMain` had turned the collector's pacing off and set a limit of 128 MiB plus 48 per core, which suits ordinary seeds. A test with a larger
live heap then collected without pause. `TestSeeds` itself has a flat profile, with no waste worth removing.

With `GOGC=300` and parallel tests, the process reached 41 GB on 14 cores. I first suspected a leak, but the heap at the end was empty: the live heap of
the large tests reaches 7 GB together. The limit is now a third of the machine's memory.

## Flaky tests

`TestInitCreatesAClusterOnce` had failed once in 312 runs. With a random server paused for 20 to 250 ms again and again, it failed at least 9 times in at
most 60 runs, always where it required 16 healthy shards at one instant after `init`. A stall of 40 ms makes a server suspect, so the status was right.
The test now waits for the same condition, and passed 60 of 60 runs with those pauses.

The two tests of large commits that timed out under the race detector had been skipped there. On leased cores they take 1 to 3 s with it (three runs each), so CI runs them again.
