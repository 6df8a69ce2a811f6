# `status` misjudged splits, lost disks and recoveries

**Found by** a model-run test of the status page. All were reproduced on five or seven processes with 256 shards, by running `qgraph status` in a loop.
The page shows the same report.

| fault | the summary said | cause | it now says |
|---|---|---|---|
| A split of three servers against four | "7 of 7 servers are catching up, and every shard serves" | Each shard had a leader in one part. Nothing looked across shards. | The network is split, with the servers of each part. |
| A hung disk and two stopped servers | "every shard serves" | A leader that hears a quorum stays, also if that acknowledges nothing. | Those shards refuse transactions. |
| Three wiped disks | "Committed data is safe unless 3 or more servers have lost their disks" | The sentence ignored that they had. | Committed data of those shards may be lost. |
| One restart | For about 0.1 s, "5 of 5 servers are catching up" | No replica reports itself as a voter during a joint configuration. | Only the restarted server catches up. |
| Three restarts | For about 0.1 s, "Check the network", with the two healthy servers | A process that has just started has not heard its peers yet. | Wait for the restarted servers. |

**Finding a split.** The obvious rule, that two servers are connected unless one suspects the other, fails in a large cluster: most pairs do not monitor each other,
so both parts would seem connected. The parts therefore grow along the links between a leader and its followers. Parts between which nobody suspects anybody are then merged,
because replica sets need not overlap. It is a split only if two parts have a shard that serves. Otherwise the smaller part is cut off, as before.

**A missing link** is put down to a server's start for 2 s after it has loaded its data, and then to the network. A server of an earlier release reports no uptime.
The search for parts at first lacked that rule, and a model-run test saw a split for one poll in about one of seven staggered restarts of all servers (`TestConnectingServerCausesNoSplit`).

**Tests.** The four tests named `TestStatus...` in the simulator's `status_summary_test.go`. The one for recoveries checks a report every 0.5 ms.

**Cost.** One more gauge in a status. With 120 servers and 1,024 shards, the search for parts takes 0.4 ms, and 1.4 ms in a split; with 1,000 servers, up to 30 ms.

**A changed test.** `TestExportOfIntactShards` waited until `status` called its shards unavailable, which had meant that they had no leader. That is now reported earlier, so one CI run exported five shards from their last leaders.
The test also waits until those have stepped down, with the same assertions.
