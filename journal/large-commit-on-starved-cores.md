# A large commit on starved cores misses its deadline (open)

CI failed in `TestDepotLists/a_live_count_ends_past_its_limit` on a machine with a load average of 230 on 32 cores. An update of one object with 100,000 index entries did not end in 60 s.

The servers' logs show event loops that stall for 1 to 2 s, with 0.5 to 1 s of CPU time in each stall, and servers that suspect each other after about 0.5 s. The likely cause is that each attempt causes the elections that abort it. This was not traced.

The first guess was the new [budget of large commits](large-commit-memory.md). It is wrong: 65449ab, which has no such budget, fails in the same way. The subtest ran with its three servers on one core, beside busy loops on that core:

| busy loops | 65449ab | 3a57858 |
|---|---|---|
| 0 | 4.7 and 6.6 s | 4.8 and 5.0 s |
| 2 | 11.3 and 16.1 s | 10.1 and 16.0 s |
| 8 | 3 of 3 runs miss the deadline | 3 of 3 runs miss the deadline |

The test is unchanged.
