# Each interface against b69ded6

The target was that no interface is slower than the released b69ded6, and that positions are written five times as fast in batches of 1,000. **Neither is met in full.**

`bench/interfaces.sh` ran in checkouts of b69ded6 and 71a8bb81 in turn, three times each, on one virtual machine of 32 cores. Each release used its own clients.
A cell has the medians of b69ded6 and of 71a8bb81. The host was contended in one run of the former and in two of the latter, so differences under a fifth mean little.

| ms per call | Go | TypeScript | HTTP | gRPC | command |
|---|--:|--:|--:|--:|--:|
| read 1 × 200 B | 0.74; 0.75 | 1.3; 1.6 | 0.86; 0.77 | 1.1; 0.98 | **24; 31** |
| write 1 × 200 B | 0.81; 0.84 | 1.4; 1.6 | 1.5; 1.2 | 1.3; 1.4 | **24; 34** |
| read 1,000 × 200 B | 6.2; 4.6 | 12; 10 | 11; 11 | 5.7; 5.4 | |
| write 1,000 × 200 B | 8.3; 7.0 | 19; 13 | 14; 14 | 10; 9.6 | |
| read 1 × 1 MB | 3.8; 3.7 | 5.3; 5.3 | 6.7; 8.1 | 6.4; 6.3 | **35; 46** |
| write 1 × 1 MB | 11; 11 | 17; 18 | **13; 19** | 11; 11 | **39; 47** |

| seconds, with values of 200 B | 1,000 objects | 500,000 | 1,000 linked | 500,000 linked |
|---|--:|--:|--:|--:|
| `import` | 0.07; 0.09 | 2.4; 2.6 | 0.08; 0.12 | **2.6; 5.3** |
| `backup` | 0.22; 0.29 | 0.56; 0.54 | 0.24; 0.30 | 0.58; 0.55 |
| `restore` | 1.3; 1.3 | 2.3; 2.1 | 1.3; 1.3 | **2.4; 4.4** |

| positions per second: workers × batch | b69ded6 | 71a8bb81 |
|---|--:|--:|
| 1 × 1 | 1,340; 1,314; 1,144 | 1,220; 1,072; 678 |
| 256 × 1 | 70,900; 77,300; 68,500 | 104,400; 83,400; 19,600 |
| 1 × 1,000 | 33,500; 38,500; 32,500 | 119,500; 96,500; 49,000 |
| 4 × 1,000 | 48,500; 69,000; 61,000 | 312,500; 278,000; 98,500 |
| 16 × 1,000 | 54,500; 43,000; 57,500 | 453,000; 251,000; 141,500 |

Batches are 4.6 times as fast as those of b69ded6, by the medians of 4 and of 16 workers. In the one quiet run, the best batches were 4.3 times as fast per object as the best single updates, and in the next 3.3 times.
A batch still has about 640 votes, with one or two objects each.

## What stands in the way

**Linked objects.** An import [places](cold-start.md#an-import-groups-what-its-references-link) them, which b69ded6 did not, and a restore keeps that placement. Each then needs a read of its directory and a forwarding record.
For 300,000 objects the servers applied 222,000 votes instead of 8,000, and used 11.2 s of CPU instead of 3.7. Their profile is flat, so tuning would not remove that factor. Ordering the spooled rows by both shards would save a third of
the votes, by calculation, and was not built. With `--no-placement` the import took 2.4 s in the quiet run, and 6.7 and 3.8 s in the others.

**The command** starts 7 to 10 ms later. The library for JSON Schema compiles its metaschemas in `init`, which took 7 ms on a busy core, and has no option to defer that. Three patterns of our own took about 3 ms more, and no longer do.

**A write of 1 MB over HTTP** was slower in each pair of runs: 12.1 against 19.1, 12.8 against 15.7, and 15.7 against 21.7 ms. The cause was not investigated. The same write over gRPC is unchanged.
