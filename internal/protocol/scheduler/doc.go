// Package scheduler shares a server's CPU, disk and links. It is a deterministic state machine.
//
// Foreground work is the clients' small requests. When servers are saturated, each client is granted fewer
// concurrent transactions (limiter.go). A request waits in the server only if that is not enough (gate.go).
//
// Background work is everything else: large requests, marked ones, and the server's own jobs. It waits in one fair
// queue, and runs at the highest rate that does not slow the foreground down (rate.go). A request for many shards
// is sent gradually (fan_out.go), so that leaders and followers see no burst. Bulk writes yield to a server that
// is catching up (repair.go).
//
// journal/scheduler.md explains the constants.
//
// # Foreground work
//
// Each server has one scheduler (protocol/scheduler). A request's cost is an estimate, from its size, of its CPU time
// on all servers.
//
// Foreground work is the small requests. Optimistic transactions conflict more as their number grows, so servers limit
// it:
//
//  1. A server measures the queueing delay of its event loop. Stalls between short iterations do not count.
//  2. Each response grants its client a number of concurrent transactions. A server's grants shrink while its own delay
//     exceeds 8 ms, or while it is busy and over 1.5% of its commits conflict. Clients get equal shares. Delay always
//     leaves 32 transactions per server, and conflicts 64 (limiter.go).
//  3. The client obeys the median grant, and queues the excess before its first read (client/txn/admission.go). A
//     saturated server with a much lower grant limits only the transactions that need it (admission_window.go). A
//     transaction holds no slot while it waits for such a server or an advisory lock, or after a second. If one finds
//     that no shard is reachable, the waiting ones get its error, and so does the excess of the next 250 ms.
//  4. A flush starts only as many requests as keep it under 32 ms. The others wait (gate.go).
//
// Both queues have one rule (base/queuedelay). A waiter expires at its caller's maximum queue delay, and an arrival is
// refused if the oldest waiter is older than that. An expiry also caps the queue at its current length, so further
// refusals need no wait. The cap then follows the measured waits, towards three quarters of the maximum. Without a
// stated maximum, a client also refuses an arrival whose wait would exceed half of its timeout, at the rate that the
// queue has had during its oldest waiter's wait. After a second of that, it keeps the waits under a twelfth of the
// timeout (client/txn/admission_default.go).
//
// # Background work
//
// Background work is large or marked requests, transfers, moves, snapshot pages, digests and scrubbing.
//
//  1. It waits in one queue, where each client and each job gets an equal share of cost. Requests under an advisory
//     lock do not wait, and nor do occasional large transactions (protocol/frontend/background.go).
//  2. All servers pause it for the first 80 ms of each second of cluster time. The foreground's latency in that pause
//     is its baseline.
//  3. Servers exchange their foreground's latency relative to the baseline, and adjust the background's rate to keep
//     that at 1.25. So the rate follows the job's effect on any CPU, disk or link. It is at least a tenth of a core per
//     server, and unlimited if there is no foreground (rate.go). A loader's smaller batches start at once, but their
//     latency is not measured (detectBulkWrite).
//  4. A large request's reads, Prepares and Decides are sent at that rate, each within a second, and at once if another
//     transaction waits for its locks (protocol/coordinator/fan_out.go).
package scheduler
