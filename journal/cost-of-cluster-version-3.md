# What cluster version 3 costs the commit path

**Problem.** Deleting cluster version 1, and moving metadata into system objects, changed code that every commit runs. Nothing was meant to get faster or slower.

**Method.** `qgraph bench regional --pin-servers 0-15 --warm-up 10s --duration 15s`, with the driver on 8 other cores of a machine that ran nothing else. Five servers, the small fleet,
256 transactions in flight. The versions alternated, and the invariants held in every run.

| | b69ded6 | 0fa8330 |
|---|--:|--:|
| commits a second | 18,149; 19,903; 23,276 | 16,883; 20,297; 20,575 |
| p99, ms | 51; 43; 38 | 57; 43; 41 |
| server CPU per commit, us | 314; 272; 233 | 328; 267; 260 |
| client CPU per commit, us | 189; 169; 160 | 193; 172; 174 |
| shards per commit | 1.39; 1.44; 1.34 | 1.58; 1.44; 1.35 |

The medians are within 3% of each other, and the ranges are far wider, so no cost shows. A cost of 10% could hide in them. Placement was still moving 6,000 to 9,000 objects a second:
a later comparison should use `--settle`. These runs have no TLS, change feed, index or function. The check that [a batch hides no refused value](values-that-meant-something-else.md) under an index is not measured.
