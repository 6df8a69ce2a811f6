# A frame on a cancelled dial crashed the client's process

**Found by** repeated runs of `internal/server`'s tests under the race detector, on busy cores.

**How it showed.** A nil pointer dereference in `Cache.Invalidate`, on a goroutine of the Go client, which ends the application. Servers and commands use the same client.

**Cause.** A search for a session server dials several, and cancels the other dials when one succeeds. A stream closes asynchronously. If its handshake had
just ended, `HandleWelcome` ignored it and created no cache, but the stream went on to deliver a frame that the server sent unasked, such as its list of addresses.
The simulator's streams close at once, so it could not see this.

**Fix.** `HandleBatch` ignores the frames of a connection that never opened. It costs nothing.

**Test.** `TestFrameOfACancelledDialIsIgnored` in `internal/client/connpool`.
