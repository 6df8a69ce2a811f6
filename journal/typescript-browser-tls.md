# Chromium could not open a session with a server in TLS mode

**Found by** an independent test of the clients.

**Symptom.** A page with a valid token failed with `connection failed` at every server. If it had sent an HTTPS request to one server, it worked there and could not fail over.

**Cause.** The HTTP port requests an optional client certificate. Chromium cancels a WebSocket that gets such a request, unless an HTTPS
request to that host and port has cached the choice of certificate. The browser tests reached TLS servers only through a proxy or the status page.

**Fix.** When a `wss:` socket fails in a browser, the client requests `/livez` from that server, and opens one more socket if it gets a response.
A deployment whose sockets open gets no new request.

**Failed attempt.** With `mode: "no-cors"` the imitation passed, but Chromium rejected the response for the server's `Cross-Origin-Resource-Policy`.

**Test.** `clients/typescript/test/browser_tls.test.ts` imitates Chromium. The original case passes in Chromium, with the failover.

**Cost.** One failed socket and one request at the first connection to each server. A Content Security Policy must allow the servers' `https:` URLs besides `wss:`.
