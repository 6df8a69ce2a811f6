# What indexes, the change feed and continuous backup cost

## Problem

`regional` should stay within 3% without these features, and keep 90% of its throughput with continuous backup. The feed had been timed only on an overloaded machine,
and indexes only for 4 s, with the default 256 transactions in flight.

## Throughput

The method is in [the earlier figures](earlier-figures.md#indexes-change-feed-and-continuous-backup). Each round ran the rows from top to bottom, and each commit used its own driver.
The machine's cores waited 465 s for the host in round 1, and 3 and 4 s in the others.

| in use | txn/s | p99 ms | server CPU us | client CPU us | prepares | lag at the end, s |
|---|--:|--:|--:|--:|--:|--:|
| d69e2d6 | 34,423; 34,140; 32,634 | 99; 98; 101 | 215; 199; 208 | 166; 170; 180 | 1.43 | |
| a657f01, none | 26,524; 39,384; 44,522 | 117; 88; 77 | 266; 230; 206 | 193; 168; 153 | 1.30 | |
| backup | 18,243; 33,656; 34,247 | 200; 124; 112 | 447; 307; 323 | 240; 164; 177 | 1.31 | 5.5; 8.3; 7.3 |
| consumer | 18,191; 36,233; 35,061 | 201; 100; 117 | 397; 313; 293 | 244; 180; 174 | 1.30 | 11.1; 11.6; 11.5 |
| index | 18,545; 33,139; 34,795 | 175; 111; 98 | 387; 332; 323 | 239; 172; 172 | 2.34 | |
| index and consumer | 26,929; 29,050; 29,812 | missed; 126; 136 | 463; 428; 420 | 202; 188; 186 | 2.36 | 12.2; 11.6; 11.4 |

- **Without the features** the median throughput is 15% higher than before, and the CPU per commit 11% higher. The rounds' ratios of throughput are 0.77, 1.15 and 1.36, so they cannot resolve 3%.
  The later commit also has other work, which cut the attempts per commit from 1.19 to 1.07 and could hide a cost. [An earlier pair](indexes.md#cost-without-an-index) showed no difference.
- **The backup misses 90%**: it keeps 69%, 85% and 77% of its round's throughput.
- **Readers fall behind.** The consumer's lag was 11 of the load's 14 s, so it read about a fifth of the commits, and the backup about half. Each command used 4 to 7 s of CPU.
  A lasting load at this rate would reach the retention limit. The bottleneck was not profiled.
- With an index and a consumer, 3,926 and 762 transactions were refused as overloaded in rounds 1 and 3. The cause was not examined.

## Ten times the size

One machine, whose cores waited for the host 148 s during the feed's runs, 375 s for 2 million objects and 813 s for 20 million. So the times are probably too high, and the ratio of the two builds is unreliable.

The feed's backlogs came from `regional --groups --hot-uniform --rate 20000`, for 1 s and 10 s without a warm-up. The first, on a new cluster and with cold clients, missed 5,444 transactions.
Reading was linear, at about 11,000 transactions a second with a cursor or a consumer. The first read of the larger backlog was ended by the script's timeout of 20 s.

The objects for the live queries were imported (30 s and 113 s) and then indexed (19 s and 143 s), and `livequeries` ran with `-skip-load -samples 9`. Its latencies do not depend on the size.
Cells are the median (maximum) in ms of the first frame; a new member; an edit.

| live query | 2 million | 20 million |
|---|---|---|
| traversal of 11 | 90 (97); 112 (127); 48 (61) | 97 (109); 98 (122); 56 (65) |
| traversal of 101 | 99 (109); 108 (125); 53 (65) | 99 (116); 93 (119); 60 (66) |
| traversal of 1,001 | 102 (114); 115 (125); 58 (68) | 106 (112); 90 (120); 57 (67) |
| traversal of 9,991 | 270 (329); 106 (128); 52 (63) | 261 (364); 98 (111); 67 (75) |
| first 20 | 87 (353); 111 (133); 63 (71) | 95 (309); 101 (117); 37 (78) |
| first 1,000 | 88 (105); 113 (125); 58 (72) | 96 (101); 111 (117); 47 (76) |
| first 10,000 | 284 (325); 109 (143); 54 (155) | 238 (255); 110 (131); 49 (78) |
| first 20, replaced by every write | 275 (319); 118 (143); 115 (141) | 276 (309); 104 (126); 93 (119) |
| first 1,000, replaced by every write | 249 (297); 112 (136); 112 (133) | 279 (298); 103 (151); 105 (117) |

## A profile of two indexes

Profiles of `bench/backup.sh continuous --groups`, on an overloaded machine, found no large cause that a local change removes. Shares are of the servers' CPU with the features in use.

| part | share |
|---|--:|
| Deriving the entries, in the front end and again at the leader | 3% |
| Appending to the change log | 2.5% |
| Writing its segments, with their key index | 1.7% |
| Closing every shard's time for a reader, which does not grow with the rate | 2.6% |
| Merging pages | 1.3% |

The rest is spread over replication, decisions and checkpoints. With 16 partitions, an index turns a commit of one log entry into two votes and two decisions. Only [partitioning by a field](partitioning-by-field.md) avoids that.
A short run also charges the feed for the first use of its memory: faulting in new pages took 18% of one profile.

Validating short values with `gjson.Valid` cut a derivation from 5.7, 5.4 and 5.0 us to 5.0, 4.0 and 4.7 us. That is under 1% of a commit, so it was not kept. **The target of 30% for all features is missed.**
