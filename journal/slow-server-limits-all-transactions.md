# One slow server limited a client's transactions on all servers

A model-run test found it.

## How it showed

One of ten servers stalled for 20 ms of every 30. That saturated it, but was too little for a handover of its shards.

1. It had 150 small clients. Another client, which sent it a tenth of its requests, got 92% of its updates on shards without a replica there refused, while nine servers were idle.
2. It had the session of one busy client, which got 72 to 82% of its updates of two healthy shards refused.

On 120 machines, slow transactions spent 86% of their time in their client's queue.

## Cause

1. A client applied the lowest grant of any server to all its transactions.
2. The limiter counted time without a core as queueing delay. Less load cannot lower that, so the share fell to its floor.
3. Commits of several shards went through the session server, whatever it reported.

## Options

A client learns a transaction's servers only as the function runs. But a wait is harmless only before the first read.

| option | verdict |
|---|---|
| A server lowers a grant by at most eight times its fraction of the requests | It was in place when the 92% were measured. Removed, because it would keep a window from binding. |
| Ignore saturated grants while under half of the responses are saturated | No refusal in either case. But it does not protect the server of a hot depot, and fails once that has most of the requests. |
| Only windows, one per server | Not built. The least window times the servers times the clients is 640 transactions for 64 clients of five servers, where the knee is about 256. |
| The mean grant, which is the sum of the servers' shares | Not built. One server with spare capacity would raise it without bound. |
| **The median grant, and a window for each saturated server that grants under half of it** | Chosen. A client of one server, or of equally loaded ones, works as before. |

## Fix

**Windows** (`txn/admission_window.go`). The median weighs servers by their responses, and omits the saturated ones unless they are the majority. A window is a second admission, whose limit is the grant times that
server's fraction of the responses. A transaction enters it at its first request to that server, and holds no slot of the client while it waits. It enters one window at most, and none under an advisory lock.
The client reports the window's count to that server, whose floors of 32 and 64 transactions then refer to what it really has. No message has changed.

A window has at least 4 slots, because a client's share of one of 120 servers is about one transaction, and arrivals are random.

While most servers are saturated, there is no window. Keeping them then took four more rules, and gained nothing on five servers: `bench overload` had 83 and 71% goodput with them, and 96 and 72% without.
The first two rules followed a wrong guess. Overloads showed 1.9 runs per commit, but the benchmark counts the one run of each transaction that a window refuses. Of those that were admitted, 7% ran again.

The first version gave the session server a window too, and omitted it from the median. A model-run test showed the mistake: a client batches requests without locality through that server, so a pool of 12,000 workers
queued in its window, many after their reads. It had 42,000 to 98,000 refusals and half of the commits. Now three runs had no refusal, and 187,000 to 204,000 commits, against 173,000 and 199,000 for the client without windows.

**Stalls** (`scheduler/limiter.go`). The delay is the iteration in progress at a random time, but now at most four times the mean iteration. On five servers at their capacity, the ratio was mostly 1 to 5.
A server that stalls and catches up has many short iterations in between. The thread's CPU time was not used: servers that share cores wait for them because of their load, and must report that.

**Coordinators** (`connpool/routing.go`). For 10 s after a server has reported saturation, a client prefers others as coordinators. It also stops batching through such a session server, unless the other server is saturated too.

**Other clients.** TypeScript sends only the requests for hot objects to other servers, but applied their grants to everything. It now obeys only its session server. Python uses the HTTP API, and has no admission.

## Results

Ten processes with 20 ms round trips, one run each. The stalled server's delay was 4 and 6 ms, so it was not saturated, and these show the rule for stalls. The simulator's stalls leave no short iteration, so its tests show the windows.

| | refused before | refused | p99 on healthy shards | p99 on the others |
|---|--:|--:|--:|--:|
| case 1 | 91% | 0 | 64 ms | 206 ms |
| case 2 | 72 to 82% | 0 | 159 ms | 216 ms |

Five servers in a closed loop of 256, in alternating runs on a busy machine, committed 13,788 and 14,246 a second before, and 14,197 and 14,767 after. Each response takes one more mutex in the client.

## Limits

- A window covers the server that gets the request. It does not cover a slow participant or follower, or a read that the client splits among leaders.
- The session server has no window. If it is saturated, it limits the whole client while it gets over half of the requests, and otherwise only its own queue protects it.
  `TestSaturatedSessionServerWithMostRequestsLimitsNoOther` is expected to fail.
- While most servers are saturated, transactions for the slowest one can hold most of a client's slots.
- A commit that has waited in a window often has stale reads, and runs again.
- A client of an earlier release still obeys the lowest grant.

## Tests

`TestSlowServerDoesNotLimitTransactionsOnOtherServers`, `TestSlowSessionServerDoesNotLimitTransactionsOnOtherServers`, `TestSaturatedServerWithMostRequestsIsProtectedAndLimitsNoOther`,
`TestBusySessionServerLimitsTheClientAndAnotherServerOnlyItsWindow` and `TestStallsBetweenShortIterationsAreNoCongestion`. The change in TypeScript has no test.
