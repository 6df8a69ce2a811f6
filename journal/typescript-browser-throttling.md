# Chromium delayed new sockets beyond the handshake timeout

**Found by** an independent test of the clients.

**Symptom.** After 30 s of refused connections, a page's updates failed for up to 25 s more. With `pingTimeoutMs: 1000` it had not recovered after 3 minutes.

**Cause.** After about 16 failed WebSockets, Chromium delays each new one by 1 to 5 s. The 2 s handshake timer included that delay, so it
cancelled most sockets before they dialled, and each counted as another failure.

**Fix.** In a browser, a handshake gets more time while 8 or more sockets of the last 4 minutes have not opened: 20 ms, which doubles up to 5 s at 16.
The first attempt added all 5 s at 8 sockets, and a second independent test measured a failover of 7 s instead of 2 s after a short outage. Adding 5 s always would slow
the ordinary failover behind a load balancer.

**Test.** `clients/typescript/test/throttling.test.ts` imitates the delay. In Chromium the original case recovered in 18 ms, and in 2.4 s with `pingTimeoutMs: 1000`, without errors.

**Cost.** After repeated failures, a silent server is abandoned up to 5 s later. The browser's delay remains, and can exceed the 4 s that one
transaction waits for a server; the dial continues for the next one.
