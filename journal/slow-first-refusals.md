# The first refusals of an overload take a second

**Partly open.** Found by the overload benchmarks ([outage refusals](outage-refusals.md#four-times-the-capacity)), and again by a model-run test on 120 machines.

## How it showed

At five times the peak with default settings, accepted transactions waited 1.5 s in their client, and failures took 2.3 s at the p99. Five servers at four times their capacity had 23 to 80% of it as goodput.

## Causes

1. A client admitted whatever it expected to start within half of its timeout, for as long as the overload lasted.
2. It measures its rate only once the oldest waiter has used a quarter of its timeout. Many who had joined until then expired, after three quarters.
3. Each client could run 64 transactions until a server reported saturation, and again as soon as that ended. With 64 clients, a server then had 750 to 1,100 transactions, where its knee is near 100,
   and up to 70% of them conflicted for a second. The share also doubled in each window of 50 ms, while conflicts show two windows later.

## What no rule can do

A burst that fits and an overload have the same arrivals, until the backlog exceeds what fits. So the first waits must be as long as the longest that a burst may have.
A pool of workers that retry also looks like an overload for as long as it is refused. Only a queue that grows again tells them apart.

## Fix

- Each refused arrival also refuses up to four of the newest waiters that would expire at 7/8 of the measured rate. A burst that has ended causes no such refusal.
- After a second of refusals, the client keeps its waits under a twelfth of the timeout. That ends after a second without a refusal, and is lifted once every 10 s. It spares callers with much longer timeouts.
- A new client runs 16 transactions until its first grant. A server withdraws the 64 while it is saturated or has over 128 transactions, and restores them gradually. A busy server's share grows by a tenth to a quarter per window.

TypeScript has only the second of these.

| tried | result |
|---|---|
| Refuse waiters that would expire at the measured rate; at 3/4 of it | Those at the margin still expired. With 600 small clients, whose rates are noisy, the p99 of a lasting overload's refusals rose from under 10 to 200 ms. |
| Only withdraw the 64, and grow slowly | 1.15 and 1.24 runs per commit. With a first limit of 8 as well, 1.07 to 1.09 in four runs. |
| A first limit of 8 | A burst at the start of an outage started so late that most of it failed instead of waiting. |
| The same, but 64 after 100 ms without a response | Failures took 2.3 s in two runs of three. |
| Cut the share by 2 divided by the congestion | No gain above the noise. |
| Cap only the queue's length | Refusals by [windows](slow-server-limits-all-transactions.md) empty the client's queue at a high rate. When they ended, that length took over 2 s. The oldest waiter's age now counts too. |
| Apply both rules to all waiters | A model-run test showed that five short timeouts a second then got a pool with long ones refused. |

## Results

In the model of one client at five times the capacity for 10 s, the slowest refusal took 2.25 s, and the median wait 1.5 s. They now take under 0.7 s and under 0.25 s.

`qgraph bench regional --groups --rate 45000 --warm-up 0s --duration 6s` offered five servers on three cores about five times their capacity, from 64 new clients. The machine was busy, and runs alternated.
The builds also differ in other changes. Percentages are of the mean of the four closed loops.

| | before | after |
|---|--:|--:|
| Closed loop of 256, per second | 10,008; 8,677 | 10,230; 9,138 |
| Goodput | 94, 70, 89% | **78, 78, 79%** |
| p99 of the failures, s | 2.3, 2.4, 2.3 | 0.89, 0.93, 0.96 |

An earlier version, which kept its windows in an overload, had 68 to 122% against 38 to 73% on a busier machine, and a p99 of 0.9 to 1.7 s.

The first second has about half of the later rate in both builds.

**Costs.** A new client needs two more round trips, and 25 ms, to reach 64 transactions. A pool of workers that has been refused for a second, and normally waits for over a twelfth of its timeout, is refused for up to 10 s more.
`TestWorkerPoolIsNotRefusedSoonAfterAnOverload` shows that, and is expected to fail.

## Open

- **The goodput is not reliably 85%, and no gain is shown.** It reaches 91 to 100% from the fifth second. With a maximum queue delay of 100 ms, `qgraph bench overload --groups --server-cpus 1 --duration 4s` on three cores
  had 96 and 72%, against 79 and 89% before. Part of the first seconds' loss is that of new clients without routes or location hints; that part was not measured.
  In the simulator, transfers among 20,000 objects keep the whole capacity from the first second on. Among 600 objects, which conflict, the first second has 69% of it, in three seeds.
  `TestFirstSecondAtFiveTimesTheCapacityKeeps85PercentOfIt` is expected to fail.
- The failures' p99 in those runs is above the 0.7 s of release b69ded6. The rate of a queue falls severalfold while the limits settle, so waiters turn out to be late only after a second.
- Hundreds of small clients each have too few starts to measure a rate within 100 ms. In `TestFirstRefusalsAreFastByDefault`, 41 of 15,420 transactions are refused after 2.25 s, and all others commit. It is expected to fail.

## Tests

`TestOverloadHasQuickRefusalsAndThenShortWaitsByDefault`, `TestWorkerPoolRecoversFromALastingOverloadByDefault`, `TestRefusalsOfShortTimeoutsDoNotShortenTheQueueOfLongOnes` and `TestLimitsOfManyClientsRiseGraduallyAfterSaturation`.
