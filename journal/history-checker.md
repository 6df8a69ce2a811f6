# The history checker

**Problem.** Strict serializability of millions of multi-object transactions must be decided from what
clients saw. The general problem is NP-complete, and per-object linearizability misses write skew, long
forks and causal reversals.

| option | verdict |
|---|---|
| Porcupine, with the whole store as one object | Exact, but exponential in the concurrency. Kept as the oracle on 20,000 histories of 8 transactions. |
| The servers' version numbers as the order | Linear, but it trusts the system under test. |
| List-append only | Exact, but it exercises neither absent keys, scans, counters nor blind writes. |
| Values that name their writer, plus lists (chosen) | A writer's own read gives the previous version, so records stay small. Lists are built with `AddRef`, which gives blind appends a known order. |

Real-time edges go through a chain of auxiliary nodes in start order: two edges per transaction instead of
a quadratic number. A million transactions of six operations take 8.2 s
(`BenchmarkCheckMillionTransactions`, on a busy machine).

An absent object names no writer. The checker orders such a read only against the absences that real time
allows, and `create-delete` writes a marker that names the deleter. Counters commute, so a read is compared
with the lowest and highest sums that real time allows.

An attempt is recorded before its commit is sent, and each answer separately. A crashed client, a rerun and
two different answers then need no special case.

**Wrong guess.** An insert after a scan was first treated as a blind write, which would have ordered the
transaction before itself. It now follows the absence that the scan saw.
