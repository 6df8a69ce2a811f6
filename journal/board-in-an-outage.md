# The board misled its user in an outage

**Found by** a model-run test that used the demo as a new user would.

| symptom | cause | fix | test |
|---|---|---|---|
| Opened while the servers are paused, it showed only "Loading the fleet". | The timer that freezes the board started only after the first frames. | It also runs before them, for 4 s. | `outage.test.ts`, "opened in an outage" |
| A reload forgot a pending move. | Moves were only in memory. | Unfinished ones are in `sessionStorage`. A pending one is resolved after the reload. One that had only been sent has no attempt yet, and says that its result is unknown. | the same |
| Search results looked current on a frozen board. | Only the main part was greyed. | The search says so. | the same |
| One dropped connection said "The demo has ended". | The socket to the demo was opened once. | It reconnects, and only a failed new connection ends the demo. | `outage.test.ts`, "a dropped connection" |
| A load that a search had selected could be invisible, so the wrong one moved. | Only listed cards showed the selection. | Each button names the load, and its search result is outlined. | `lists.test.ts`, "the buttons name a selected load" |
| `demo --data-dir` moved the board's port at the second start. | The ports of an existing cluster were read after the board had chosen its own. | They are read first. | `TestBoardKeepsItsPortInAReusedDirectory` |

**Rejected.** An idempotency key for each move would let a reloaded page repeat a sent one. But that could apply a move long after its user had given up on it.
