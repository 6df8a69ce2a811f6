# What the changes since 65449ab cost

65449ab and 11549083 ran alternately, three times each, on an idle machine with 32 cores. The figures cover all changes between them, not single fixes. Each cell has the three runs in order.

`qgraph bench regional --warm-up 7s --duration 10s`, on five local servers. No run missed a transaction.

| | 65449ab | 11549083 |
|---|---|---|
| plain code: transactions a second | 37,500; 42,900; 43,300 | 41,500; 39,900; 40,000 |
| p99, ms | 28.8; 17.3; 18.3 | 23.3; 22.1; 22.0 |
| `--call`: transactions a second | 37,000; 37,500; 37,900 | 43,000; 42,100; 42,700 |
| p99, ms | 17.4; 17.3; 17.8 | 17.0; 16.3; 16.3 |

Calls are 14% faster. Plain code's medians are worse, by 7% in rate and 4 ms in p99, but lie within the release's range. The cause was not traced; the changed turns on hot objects were the first suspect.
Their postponement of slow clients is not it: on eight cores of a busy machine, three alternating runs gave 18,900, 23,500 and 23,500 a second with it, and 18,900, 21,600 and 19,300 without.

`ROWS=200000 bench/interfaces.sh bulk`, in seconds:

| | 65449ab | 11549083 |
|---|---|---|
| import of 1,000 rows | 0.09; 0.08; 0.08 | 0.08; 0.08; 0.07 |
| import of 200,000 | 1.04; 0.94; 1.07 | 0.96; 0.98; 1.07 |
| import of 200,000 linked rows | 2.12; 2.20; 2.16 | 2.38; 2.14; 2.10 |
| the same with `--no-placement` | 1.04; 1.04; 1.10 | 1.21; 1.16; 1.15 |
| backup of 200,000 | 0.41; 0.45; 0.37 | 0.39; 0.36; 0.40 |
| restore of 1,000 | 1.29; 1.28; 1.29 | 2.19; 2.19; 2.20 |
| restore of 200,000 | 1.76; 1.69; 1.66 | 2.63; 2.63; 2.63 |

A restore takes 0.9 s more at either size. It takes one more barrier, after [raising the commit clock](numbers-across-promotions.md), and barriers are at least 1 s apart.
