# What the fixes after ac969c7 cost the main job

Each fix's own file has its cost in availability and format. This is the cost in speed of all of them together, through e9ed674.

`qgraph bench reassign --duration 15s` and `qgraph bench hot --duration 15s` ran on five local servers, on an otherwise idle machine with 32 AMD EPYC cores. The two commits alternated, three runs each. Every run kept its invariants.

| | ac969c7 | e9ed674 |
|---|--:|--:|
| `reassign`, commits a second | 20,085; 20,268; 21,713 | 20,794; 20,900; 20,312 |
| its p99, ms | 27.5; 28.4; 26.1 | 26.0; 27.1; 27.4 |
| `hot`, commits a second | 1,551; 1,568; 1,624 | 1,607; 1,722; 1,610 |
| its p99, ms | 59.4; 57.9; 57.1 | 59.4; 55.8; 58.1 |

The ranges overlap, so no cost shows. These runs have no TLS, change feed, index or fault.
