# Attempt times without a wall clock

**Problem.** Attempt IDs carry a time, floors follow it, and commits must go on when a clock jumps by hours
either way.

| option | what happens on a jump (reasoned) |
|---|---|
| Each server's wall clock | A leader that is ahead raises its floor and refuses every other server's attempts until they catch up: hours. |
| Hybrid clock: wall clock, merged by maximum | Commits go on after one retry, but a jump of a day ahead expires every retained outcome at once. |
| **Run time: monotonic clock, merged by maximum, saved in the log** | Nothing. |

Run time stops while the whole cluster is down, so 24 hours of retention is at least 24 hours. The cost is
that an attempt's time means nothing to a person.

## A monotonic clock that runs ahead

"Nothing" held only for wall clocks. In `TestOneFaultyClockDoesNotShortenRetention`, one monotonic clock that jumped moved cluster time by 25 hours in
80 s, and one that ran 100 times too fast by 2 h 13 min. The simulator had such faults, but never compared cluster time with real time.

| option | result |
|---|---|
| Refuse a peer's time that is too far ahead | Cluster time is then no Lamport clock, and a restarted server cannot catch up (reasoned). |
| Expire by each leader's own clock too | A faulty leader still expires early, and every consumer needs the rule (reasoned). |
| Limit one step of the local clock | Handles jumps, but not a fast rate (reasoned). |
| **That, and stop adding local time once it is a minute ahead of what F peers' clocks confirm** | All three cases of the test gain less than 75 s. |

The comparison uses the peers' raw clocks. Against cluster time it would ratchet, because the peers adopt each lead. With F=0 only the step is limited.
