# One probe stalled for 11.7 s on 120 machines (open)

**Found by** the history checker of a model-run test of 84b5b19, [under faults at the peak](earlier-figures.md#separate-machines-84b5b19). The drivers' reports of that run [were lost](separate-machines.md).

**Is it the client's lowest grant, or the watches' quadratic work?** Neither can be confirmed without those reports.

| candidate | for | against |
|---|---|---|
| [Watches at a new leader](watches-at-a-new-leader.md) | The run had boards and failovers. On one machine this cause froze watchers for 10 s after a restart, and started elections that did not end. | 7f7a50ca had the same work, and [stalled for at most 2.8 s](where-the-time-goes.md) in 28 faults. |
| [One slow server's grant](slow-server-limits-all-transactions.md) | Two further servers were slow at the end of the run. | It queues or refuses the transactions of a busy client, and the checker's rate was low. |

The same two causes do not explain all refusals of a warm-up: with both fixed, plain code still has [up to 1,000](peak-with-slow-machines.md#results), and calls up to 37. The [cold start of hot objects](cold-start.md) is the likelier cause of those, and has a test.
