# An independent test of the late changes

This covers the commits after 212e6ea3, the repair by a leader that does not serve yet, and the helper that reads the sockets and starts the syncs.

## Faults

All three came from reading the code. The first two were then shown on unchanged programs, and have tests in `test/standby`.

| fault | trigger | fix |
|---|---|---|
| A planned switch printed "it has every transaction" although it lacked one, and became a second primary until the other's fence arrived. | The switch is interrupted after the seal. The fenced primary is promoted again while the standby is down, and is unreachable when the switch is run again. The standby checked only the fences that it had received. | A resumed switch asks the primary for its term, and fails without an answer. |
| A switch ended the attempts to fence a lost site. | Two unplanned promotions, a new seeding of the second former primary, and a switch back to it. Only the primary's record was checked, but the standby's is the one that is overwritten. | Both records are checked. |
| A repaired follower kept a nil configuration, which `IsVoter` dereferences. | The new leader has applied no entry, and the damaged follower knows of no chosen one. Only a unit test shows it. | A state at index 0 repairs nothing. |

Two limits remain, and [the manual](../docs/standby.md#the-fence) states them. Both come from reading the code.
A cluster fences only the last one that it has replaced. With `--accept-loss`, a sealed standby that has missed a later fence completes the switch and reports no loss.
Treating that case as an unplanned promotion would expire the consumers whenever a primary is lost just after the seal.

## Verdicts

Four runs of `qgraph chaos --calls --indexes` took 60 to 100 s each, with three or five servers on a saturated machine. They had 61 faults, 154,000 commits and 11,800 calls.
The faults were kills, also of all servers, pauses, restart loops, empty and old disks, isolation, and slow processors and links.
Three runs used the build of `test/race/run` that always uses the helper threads and poisons freed buffers. Two of those had the race detector, and a stall limit of 30 s.

| promise | verdict | what ran |
|---|---|---|
| No acknowledged commit is undone; strict serializability; one outcome per attempt | held | the four recorded histories |
| Watches, indexes and the change feed agree with the objects | held | the same |
| Healthy shards keep committing | held | The longest stall was 1.2 s, or 4.2 s under the race detector. |
| The event loop and its helpers have no data race | held | `test/race/run`, and the two runs with the race detector |
| A planned switch loses no commit, and a lost site is fenced | broken and fixed | the first two faults |
| A traversal reveals no reference of an unreadable object | held | `TestRangeRights`; redirects, referents and refreshes were only read |
| The limit of TLS handshakes and the pacing of large pages | not checked | only read |

No existing test of this area had become weaker, apart from the case of `late_server_test.go` that was removed with the backoff of dials.
