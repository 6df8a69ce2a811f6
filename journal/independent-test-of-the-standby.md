# An independent test of the standby

Every run had two or three clusters of three servers with F=1, as separate processes on one machine. Three of the faults below came from reading the code, and the others from runs.

## Faults

Each was shown on unchanged programs. The first six have tests in `test/standby`.

| fault | trigger | fix |
|---|---|---|
| **Both clusters acknowledged commits for ever**, and the command printed "it has every transaction" although it lacked one. | A planned switch stops after it has sealed the standby. The operator brings the fenced primary back with `--accept-loss`. The switch is run again, as the follower advises. It took a term above the later fence, and sent none. | A switch takes exactly the term of its own fence, and refuses once it knows of a later one. The model sent a fence after every promotion, unlike the code. It no longer does, and the fault is a mutation. |
| A consumer skipped transactions silently. | It is reset to an earlier cursor during the pause, after the switch has found it complete. The reset was acknowledged, but changed no replicated key. | A reset counts as a change of the definition, which a paused cluster refuses. |
| A client stayed with the former primary for ever. | Its connection has sent no request before the fence. The node did not know that session, so nothing evicted it, and the refusals kept the connection open. | The first refusal closes such a connection. |
| A worker ended with `ErrCursorExpired` after a switch back. | The server that led the consumers' shard before the switch answered from the cursors in its memory. | A standby keeps no consumers in memory. |
| A lost site came back unfenced, and `status` no longer warned. | An unplanned promotion, and then a switch to a third cluster and back. A cluster records only its last promotion. | That switch is refused until the site is fenced or forgotten. |
| `backup --continuous` ended at once on a standby. | The runbook says that it waits. It did so only if it had started on a primary. | It waits. |
| A client of b69ded6 cannot start with the addresses of both clusters. | The manual said to give it those. One that started while the standby was down moved in each switch. | The manual now asks for a host name, which was not run. |

A Go client or one of b69ded6 stopped committing in three of the first seven runs under load. I first suspected a pending attempt that the client tried to resolve in the wrong cluster.
The server's code then suggested the third fault, which an idle client showed at once. No client stopped in the five runs after that fix.

## Verdicts

The runs under load had a client each in Go, HTTP, Python and b69ded6, and a consumer with three partitions. Two also had calls with idempotency keys, from Go and over gRPC. Each client committed a chain of entries, and counted them in a counter.
Each switch met one fault, in either cluster: 40 ms of delay, clients and followers cut off for up to 4 s, all servers killed, one wiped, or one paused for 3 s. A third of the commands were killed. Two followers ran.

| promise | verdict | what ran |
|---|---|---|
| A planned switch loses and repeats no commit, with attempts, calls and idempotency keys in flight | held, apart from the first fault | 60 switches in five runs after the fixes |
| Two promotions at once | held | three commands at once in each of 8 switches under load; two standbys of one primary at once |
| A fenced cluster acknowledges nothing | held, apart from the first and fifth faults | six kinds of clients with only its addresses, while its servers were paused, killed, wiped and restarted; one and two of three servers on disks from before the fence |
| An unplanned promotion has each acknowledged commit, or `standby lost` has it, never both; none of those precedes the printed time | held | two runs, with 101 and 137 lost transactions |
| The standby has the metadata and the groups | held in the existing tests | also a replaced unique index, and a cancelled idempotency key |
| Versions of the other cluster match nothing | held | conditions on an object and on a query, after a switch and after the switch back |
| A consumer skips nothing silently | broken and fixed | the runs under load; immediate switches back; cursors of one's own expire after a switch back |
| A continuous backup skips nothing silently | held | a switch and back: a new full backup, and `--as-of` refuses a time in between |
| Nothing expires in a standby | held | an expiring index whose expiry was paused, through a switch and back |
| A feed that has expired or excludes prefixes stops the standby | held | exclusions before the seeding, during the following and while the follower was down; an age limit. A planned switch fails after 20 s with the cause. |
| `standby forget` | held | A forgotten cluster that runs again serves, and nothing fences it any more. |
| TLS under faults, TypeScript, a real load balancer, a delay between the sites alone | not checked | The injected delay also slows a cluster's own servers. With 150 ms of that in the standby, a switch fails before its pause. |

No existing test of this area had become weaker. The mutation `PromotionIgnoresPairing` may now also end in two serving clusters, which the corrected model finds first.

## Suspected, not shown

A server checks its role before it deletes a page of expired objects, and not in that transaction. One that is paused in between, for a whole switch, could delete expired objects in the standby that its cluster has become.
