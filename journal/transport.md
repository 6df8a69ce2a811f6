# Connections between servers

Figures are from one 32-core virtual machine (Linux 7.3, HZ=250) that ran other work at the same time.

## Retransmission timeout

Problem: a commit is dozens of small messages. When the last packet of a burst is lost, nothing follows it to
trigger a fast retransmit, and Linux waits at least 200 ms. At 1% loss that wait would be the p99.

`go test ./internal/transport -run - -bench UnderLoss -benchtime 3000x` drops 1% of the packets in the kernel:

| socket | mean round trip | p99.5 |
|---|--:|--:|
| kernel defaults | 2.2 ms | 207 ms |
| `TCP_RTO_MIN_US` and `TCP_DELACK_MAX_US` at 5 ms | 0.26 ms | 16 ms |

The options exist from Linux 6.15. The kernel rounds them up to jiffies and refuses fewer than two, so 5 ms becomes
8 ms here, and a kernel with HZ=100 gets 20 ms. They are set on the listener and before `connect`, because the first
round-trip sample is clamped to the minimum then in effect. Older kernels keep 200 ms. Own retransmission over UDP
was not tried: it would also need congestion control and an encryption layer.

## Recovery from a silent partition

TCP doubles its timeout during a partition, so a healed connection can stay silent for as long again. Heartbeats in
the transport were not added, since the protocol already pings and an idle pair should cost nothing. Instead
`TCP_USER_TIMEOUT` closes a peer connection after 2 s without an acknowledgement, and a connect attempt lasts 750 ms,
so a new SYN leaves about every second. `TestMeshRecoversFromASilentPartition`, one run each:

| partition | 0.3 s | 1.1 s | 1.9 s | 3 s | 4.3 s |
|---|--:|--:|--:|--:|--:|
| recovery | 128 ms | 514 ms | 190 ms | 597 ms | 122 ms |
| without the 6.15 options | 331 ms | 355 ms | 349 ms | 765 ms | 272 ms |

The cost: a peer that reads nothing for 2 s while its receive window is full is reset too.

## Simultaneous dials

At start all servers dial each other at once, and a reset starts a failover, so the losing connection must never
carry a batch. "The lower ID wins" alone is not enough: the loser's Hello can arrive after the winner's dial has
completed, where it looks like a peer that has lost its connection. So the higher server answers an incoming Hello
only after its own dial has ended, and the lower refuses one while it dials. A Hello during a connection then always
means that the connection is broken. Two one-way connections per pair would avoid the race, but double the sockets
and stop acknowledgements from riding on replies.

## Injected delay

Go's poller sleeps in whole milliseconds on Linux (`runtime/netpoll_epoll.go`), so `time.Sleep` cannot emulate 0.5 ms
in an idle process. One `timerfd` per process serves all connections instead. With 0.5 ms each way, a round trip
measured 1.17 ms with one thread and 1.25 ms with 32; without delay, 20 us and 74 us (`-bench 'RoundTrip$'`). The
difference between the thread counts is the cost of waking idle threads on this machine.

Injected loss stalls the stream for the socket's minimum retransmission timeout plus a round trip (9 ms here). The
kernel's real stall is somewhat longer (the 16 ms above), because its timers round up to jiffies; on the other hand a
busy real connection recovers sooner by fast retransmit.

## System calls and the Go scheduler

Problem: an idle cluster of 120 servers, which only exchanges pings, used 9 cores. `/proc/PID/task/*/status` showed
that the runtime's monitor thread (`sysmon`) made 70% of the context switches. It sleeps while the process is idle, but
every ordinary system call wakes it, and it then polls every 20 us. Our sockets never block, so `rawSocket` calls
`read` and `write` with `RawSyscall` inside the poller's `RawConn`. 15 idle servers, one run each, on a machine with a load
average above 50:

| threads per server | `net.Conn` | `rawSocket` |
|--:|--:|--:|
| 1 | 0.99 cores | 0.60 cores |
| 2 | 1.41 cores | 0.91 cores |

Under load the gain is small, because `fdatasync` keeps the monitor awake anyway. Three alternating runs of
`qgraph bench reassign --fleet tiny --servers 15 --rate 500 --latency 0.5ms --server-cpus 2` took 14.5, 17.3 and 17.7 ms
of server CPU per commit before, and 13.3, 17.0 and 16.2 ms after. With one client on 5 servers the client's CPU per
commit fell from 944, 786 and 960 us to 745, 656 and 644 us; the servers' did not change measurably.

At such low rates nothing is batched, and `perf` puts half of the servers' CPU in context switches and wake-ups
(`finish_task_switch`, `_raw_spin_unlock_irqrestore`) and 14% in the socket calls. Fewer wake-ups, not cheaper frames,
are what is left to gain.
