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
