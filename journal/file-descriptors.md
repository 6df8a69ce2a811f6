# File descriptors

A failure to open a file is fatal, and idle connections could cause one. The HTTP port had no limit. The other limits ignored
`RLIMIT_NOFILE`: 4,096 handshakes, 8,192 sessions and 4,096 store files. With a limit of 256, silent connections to the client
port ended the server too.

| option | verdict |
|---|---|
| `netutil.LimitListener` | Stops accepting at the limit, so idle connections lock out clients and health checks. |
| A shorter idle timeout | Bounds nothing. |
| One budget for both ports, with eviction | Chosen, and the only one built. |

A connection is pinned while it does authenticated work. A part of the budget cannot be pinned, so a health check or a peer can
always connect. A connection is safe from eviction for 100 ms, because otherwise a fast flood would evict clients in mid-handshake.
A sustained flood can still delay new connections, or evict one whose handshake is slower than that.

One server with `ulimit -n 1024` and `--max-connections 100`; each connection got `/healthz` once and stayed open:

| | connections answered | peak descriptors, sampled | next health check |
|---|--:|--:|--:|
| 141b739 | 993 | 1,012 | timed out |
| now | all 5,000 | 541 | 2 ms |

SIGHUP ended the process, and systemd counts that as a clean exit. It now reloads the TLS files. SIGPIPE from a closed log pipe has
the same default, and is now ignored.

The simulator has no sockets or signals. The audit opens few connections and sends no SIGHUP. The servers of
`test/e2e/secured_cluster_test.go` now run with the minimum limit.
