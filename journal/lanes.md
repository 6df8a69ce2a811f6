# Several cores for one server

**Problem.** Five servers on 16 cores used under six of them: each had one event loop, and that loop was full.

All figures are from `qgraph bench reassign --pin-servers 0-15 --server-cpus 4 --hot-uniform --concurrency 1024` with the driver on
four other cores of an idle 32-core virtual machine, unless a row says otherwise. Other changes landed between the tables, so
compare only within one.

## A node per core, or lanes inside one node

Giving each core a node of its own, with its own links and log, is the same as running more servers. Fifteen servers on those 16 cores
committed 28,400 txn/s at 470 us against 21,200 at 260 us for five (2,048 in flight, no hot depots, one run each), with 10 frames per commit
instead of 1.5. It would also have changed the disk and wire formats.

So the links, the log and the cache stay one per server, and only the replicas are divided. A lane has private copies of the time and of the links'
health while it runs, and collects its messages; a join merges them. With few inputs the event loop runs the lanes itself, so a lightly
loaded server wakes no other thread. The simulator runs the same code, with the lanes' tasks at random times. It cannot see a data race;
a `-race` build under load does.

## A barrier in every flush (a724708)

The first version forked and joined twice per flush: the lanes beside the home server, then the followers' applying beside the sends.
One run each, 2 s of warm-up:

| threads | txn/s | server CPU per commit |
|--:|--:|--:|
| 1 | 31,500 | 179 us |
| 2 | 35,100 | 222 us |
| 3 | 37,900 | 256 us |
| 4 | 36,600 | 288 us |

Timers showed why. The loop spent 39% of its time in or waiting for lanes, and 30% in system calls during which the lanes had nothing to do.
The first goroutine started 90 to 120 us after the fork and the second after about 230 us, because Go wakes its threads one after the other.

## The loop goes on while the lanes run (kept)

Now the loop receives routine batches, serves clients, coordinates and sends while the lanes are forked. Timers, completions and synced batches wait for the
join. Two runs each in turn, 7 s of warm-up:

| | txn/s | server CPU per commit, us |
|---|--:|--:|
| one thread | 37,500; 38,700 | 147; 134 |
| 2 threads, the loop joins once per iteration | 39,700; 39,700 | 183; 181 |
| 3 threads, the same | 44,400; 43,400 | 207; 210 |
| 3 threads, the same, idle threads poll for 400 us | 46,500; 54,700 | 271; 248 |
| 3 threads, the loop joins only finished lanes | 48,800; 46,500 | 204; 212 |
| 3 threads, the same, idle threads poll for 400 us | 49,900; 56,300 | 251; 241 |
| **4 threads, the loop joins only finished lanes** | 52,500; 54,400 | 216; 213 |

Polling gains no more than a fourth thread and costs more, so it was dropped. The price of the rest is half as much CPU again per commit, and only
while the server is saturated: a freer loop sends more and smaller frames, and data crosses cores. At these rates the driver uses over three of its four cores.

## When to fork

The first rule forked for any 64 inputs unless the server was paced. That lost in two settings:

| | forking | no forking |
|---|--:|--:|
| five servers with two threads each and the driver, all on 8 cores: txn/s | 26,100; 20,400; 21,700 | 28,400; 31,600; 28,400 |
| 16 cores, `--rate 20000`: server CPU per commit (the right column is the release before lanes) | 442 to 464 us | 302 us |

The pacer does not see that shortage, because long iterations hide the wait for a core. Now a server needs three threads, a smoothed 192 inputs per
flush (96 to go on), and 35% of its cores idle according to `/proc/stat` (10% to go on). On 8 cores it then never forked.

## Wrong guesses

- For a quarter of an hour no variant gained more than a third, and the disk was suspected; a run on `tmpfs` was no faster. The runs were too short. Until a
  process's heap has reached its size, page faults cost it about a third of its throughput here. One run rose from 41,000 to 59,000 txn/s over 14 s.
- Dealing shards to lanes by their number would put all of a server's shards on one lane whenever placement has the same period. They are dealt in
  turn, leaders and followers separately.

## Forking by time

The rule above counted inputs, and a commit with locality has a quarter as many. On separate machines, saturated loops therefore never forked. Now the loop forks when
the iteration in progress at a random time lasts 0.8 ms, and goes on while the other threads use 0.6 cores. The least work for a fork fell from 48 to 16 inputs, with no measurable effect.

The first version went on while iterations lasted a quarter of the threshold. A forked loop fills its spare time with small frames, so they always did: at 20,000 txn/s
it stayed forked, for 391 us per commit against 262.

The loop used to yield whenever any lane's goroutine was late. During a collection the third always is, so the loop lost its own processor. Without yields, saturated
`reassign` had 47,500 and 49,000 txn/s against 43,800 and 47,300. It now yields only if no goroutine has started.

## Socket writes on other threads (not kept)

A saturated loop spends 30 to 40 us per commit in socket writes, a quarter of its time. Five servers of four threads, 1,024 in flight, txn/s and CPU per commit:

| | in the loop | on other threads |
|---|--:|--:|
| a goroutine of its own, `reassign` | 45,100; 243 us | 37,800; 319 us |
| the same without lanes, `regional --groups` | 26,500; 203 us | 26,700; 244 us |
| the lanes' goroutines between their tasks, `reassign` | 43,800 and 47,300; 254 us | 41,000 and 44,000; 269 us |
| the same, `regional --groups` | 44,200 and 44,900; 214 us | 49,600 and 50,000; 244 us |

Timers showed that the loop saved 22 us, and lost 11 in its reads and its front end, whose memory now crossed cores. A fifth goroutine on four processors also made it wait 27 us longer.
The last row gains 12%, but raised the p99 from 67 to 73 ms, and `reassign` must not get slower. Starting syncs on the log's goroutine gained nothing either.
