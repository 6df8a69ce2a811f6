# The first part of a frame was not always reported as progress

**Found by** repeated runs of the tests, in which `TestServerAnswersWhileAFrameIsArriving` failed three times in about 15 runs.

**How it showed.** The server did not confirm the first bytes of a frame that followed its `Welcome` at once. Later bytes were confirmed,
so a client on a slow link lost at most one confirmation.

**Cause.** The poller reads a connection when its first `Receive` begins. It kept the connection for `Deliver` only if that read completed a frame.

**Fix.** Unreported progress counts as work for `Deliver`. It costs nothing.

**Test.** `TestPartOfAFrameBeforeTheFirstReceiveIsReportedAsProgress` in `internal/net/transport`.
