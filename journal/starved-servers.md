# The controller replaced servers that were only short of CPU

**Found by** a trial in which 45 servers joined five, all on three cores, with `--replace-after 5s`. It reproduces: within a minute the controller began to replace four of the five, itself included.

**Cause.** A server counted as down whenever the controller's poll took over 2 s, and an outage ended only after an uninterrupted period without any suspicion or lagging replica.
Under starvation neither happens, so the failed polls added up to one long outage, as the failures of a [crashing server](crashing-server-was-not-replaced.md) are meant to.

**Fix.** A link records when the other process has first and last echoed a new batch. That proves that it runs and hears, however late. The delay now counts from the last such echo that any reachable server reports,
if that process has run for a tenth of the delay. A server that answers polls but makes no progress in catching up is still replaced, unless more than F servers are in trouble.

| rejected | why |
|---|---|
| The time of a server's last batch | One that can send but not receive would never be replaced. |
| Whether its leaders suspect it | That is sampled at each poll, and under starvation most samples say yes. |
| No replacement while several servers are degraded | Three slow disks among 1,000 servers would stop all repairs. |

**What remains.** In two repetitions, two servers and one were still marked as lost. In the second, that server had answered nobody for over 9 s, which no rule can tell from a hung process. The default delay is ten minutes.
One more case was fixed afterwards: a server whose last report had shown it catching up counted as stalled while its polls failed. A third repetition then marked none. Fifty servers on three cores still do not finish growing within 90 s, and most shards are unavailable at times.

**Tests.** `TestServerThatAnswersOnlyItsPeersIsNotReplaced` and the two after it.
`TestGrowthOfStarvedServersFailsFewTransactions` is expected to fail: 1 to 7% of its transactions miss, against at most 0.1% with the same waits for cores and no joins (13 seeds).
In like simulations at most a quarter of the shards were unavailable at once, so it shows a milder form.
