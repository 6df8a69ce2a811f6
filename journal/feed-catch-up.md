# A reader behind the end of the feed advanced by a fraction of a page

- **Found by** `TestSeeds` at 0d4a710e: seeds 1344, 1532, 1657 and 2159 of 3,000 did not reach the end of the feed within 30 s. No reader was stuck, and no answer was wrong.
- **First cause.** Every leader got an equal part of a fetch's bytes, and the chunk ends where the first has used its part. With the changes on one of eight
  leaders, a round trip advanced by an eighth of a page. In seed 1344 one pass over the feed took over 20 s.
- **Second cause.** A waiting read returned with its first chunk. A lagging partition therefore paid a lease and a commit of its cursor for each such fraction: often one transaction in the other three seeds.
- **Fix.** While a fetcher is behind, a leader's budget follows its part of the recent chunks, up to one page and never below the equal part. A waiting read that is behind
  fills its page, for at most 250 ms. Nothing changes at the end of the feed.

| 200 transactions on one of 8 leaders, pages of 16 KiB | before | after |
|---|---|---|
| Fetches of a read without a wait, which only the budgets affect | 51 | 13 |
| Transactions in the first batch of a partition, with a limit of 10 | 4 | 10 |

The four seeds pass at 0d4a710e with this change, although it also changes their schedules. It was not measured on real servers.

## Rejected without a measurement

- The whole budget for the leader that has ended the last fetch: under an even load some leader always has, and the excess of its response is discarded.
- Weights at the end of the feed too: a leader counts requested bytes against its limit of 128 pages, so it would refuse polls that need almost none.

## Next

Leaders send the changes of system keys, such as idempotency records and the index catalog, to readers that discard them. Those use up the budget too.

## Verdict of the sweep

With the fix, `TestSeeds` ran about 5,000 seeds from 1,301 at 166271cd, and about 6,200 from 6,501 at d2b6a6e3. None had a wrong answer. Real processes were not checked.

Seed 12759 still exceeds the 30 s, and seed 1754 needs 28 s. The servers answer a receive of the lagging partition quickly there. But the simulator's workers draw a partition for
each receive, so they spend most of the time in waits of 200 ms for the drained ones.

## Small pages, and changes that move between leaders

The budgets follow the recent chunks, so a leader whose changes begin only now gets the equal part: 256 bytes of a page of 2 KiB, with eight leaders.
`TestFeedReadsWithSmallPagesEndWithinTheLivenessTimeout` reads 1,200 transactions whose shard changes after every fourth, with a network latency of 30 ms.
That took 45 to 77 s in nine seeds, and 22 to 23 s with all transactions on one shard. The test used to search the variants of a seed, which any change of the schedule made slow.

Each response tells when its leader's next change is, so the leaders that come next are known. After a small chunk, they now get a whole page each.

| a whole page for | after a chunk below | seconds (22.4 on one shard) |
|---|---|--:|
| the leader that ended the chunk | 3/4 of the budget | 36.9 |
| the next three leaders | 1/2 | 34.5 |
| **the next three leaders** | **3/4** | **22.6** |

One leader is not enough, because a fetch then ends after one run of four transactions. The cost is up to three more pages per fetch, which may be discarded. Five real servers with an evenly spread
backlog read 4,517, 4,897 and 4,375 transactions a second before, and 4,228, 4,501 and 4,412 after, alternately on four cores of a busy machine.
