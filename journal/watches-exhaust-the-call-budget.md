# Idle HTTP watches made a server refuse every call

Independent tests of the connectors and of applications got 429 for every call: after a rolling restart under 300 idle watches, and beside 40 gRPC watchers that had stopped reading.

**Cause.** Watches charged their loads to the calls' 256 MiB, and released them only after sending a frame. A reload that finds no change sends none, and a gRPC stream had no write deadline.

**Fix.** Watches have a budget of their own. A load is released after its frame, or at the watcher's next keepalive. A load that does not fit is repeated after a backoff; small loads and one large one
always pass, so partial loads cannot block each other. Each MiB of a stream has a deadline of 30 s. A stream's deadline does not end a write to a full HTTP/2 socket, so the connection has one too.
Refusing frames that exceed the budget was rejected: one large commit would then end healthy watches. The cost: watches and calls together may hold twice as much as before.

**Test.** `TestReloadsWithoutAFrameAreReleased`, `TestFullWatchBudgetAdmitsOneLargeLoadAndSmallOnes` and `TestEachWriteOfAWatchHasADeadline`.
