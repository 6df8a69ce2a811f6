# A restore to a time selects by markers in the feed

## Problem

`--as-of` compared three clocks: the backup command's, which dated its cuts; the front ends', which dated commits where cuts were missing; and the deploying server's, which dated functions. Functions were polled every 5 s.
Each fix added a threshold (9 s of lag, 200 sample files, 60 start-up files) and two flags, and five known issues remained. One of them returned later commits than the requested time.

## Options

1. **The marker's own position in the feed is the cut** (the design review's sketch). It needs only one shard. Rejected by reading H2 and H7: independent transactions may appear out of real-time order, so a commit
   that began after the marker can sort before it. "None begun after" is the promise that a restore to just before a mistake relies on, and `chaos` and `test/audit` check it.
2. **The marker carries a `latest` cursor and two times around it.** Chosen. It is the cut that the command used to take, now taken by a leader with its replicas' clocks. It costs one request to every leader's server per second, and needs every shard.
3. **Markers only inside the files.** Selecting a time would then decrypt and search up to 600,000 files. Instead each marker ends a file, whose name has its times. A command that catches up therefore writes one file per missed second.

Clocks: the first time is one that a majority of the replicas had passed, and the second one that a majority had not. With all answers both are the median. A missing answer counts as either extreme, so it widens the interval.
Expiry's rule, which reads a missing clock as 0, would have let one slow clock and one dead server of three date a cursor too early.

An independent run then had two fast clocks of five while a third server was down. One marker got a time 90 s ahead, so `--as-of` refused the next 90 s as ambiguous; a clock a year ahead would have blocked a year.
No marker is committed now while missing answers leave the median uncertain by over 10 s. A smaller error can still make that many seconds ambiguous.

## Idle clusters

A marker every second would be 86,400 commits a day in an idle cluster, and would raise the lag of every stopped consumer without bound. So a marker is skipped if the previous one is the only change since its cursor.
My first rule compared the latest cursor with the marker's commit time. It misses a commit between the marker's cursor and the marker's own commit, so the leader also reads those few changes, but only when the cheap test says idle.
The next marker carries the last idle cursor, which dates the idle period. If the leader changes, that is lost, and the restore instead checks that the files between two markers have no change.

What remains: one marker follows the last commit, so a stopped consumer that had read everything shows up to about 1 s of lag.

## The rule

The marker with a time at most T whose successor is later. It must be the only such marker, and at most 9 s old unless nothing changed. Otherwise the error lists cursors.
I considered preferring an interval of regular markers to a jump, so that a clock that was 1,000 h ahead for five seconds would not make all those hours ambiguous. A jump cannot be told from an outage by the names, so that is a guess, and I dropped it.
This refuses times that the former release answered from commit times: those in an outage of a shard. Interruptions of the command no longer matter.

A full backup's own times are no markers any more, which ends the issue of the slow one. The command reports a full backup once a marker follows it, so that every later time can be selected.

## The former release

- Its cuts have the same meaning as markers, on its own clock, so they get the same rule.
- Its functions need their files. The rule uses versions and a minute of uninterrupted polling where those settle the question, and otherwise the second of the last change. If that does not settle it either, a time is refused.
  A cursor is not, since a disaster must not end in a refusal; it reports which functions it took. That replaces `--allow-earlier-functions`.
- Its writer keeps working on a cluster of version 3, because `list` and `find_module` remain. I first planned to have servers refuse it. That would have stopped the backup at the moment of the upgrade, for no gain:
  its files of changes are opaque, and contain the migration. A replay that sees version 3 in the changes lays the function objects over the full backup's deployments.
- File names and backup files have version 2, so the former command refuses them, instead of restoring them without functions.
