# HTTP watches ended without their error at a graceful stop

An independent test of the connectors stopped a server with SIGTERM. Its watch streams broke off without the documented last message.

**Cause.** The HTTP server closed its connections before the gateway ended its streams, and a WebSocket's writes used the context that had just ended.

**Fix.** The gateway ends first, and the connections get up to 2 s for their last messages. A stop can take that much longer.

**Test.** `TestWatchesEndWithAnErrorAtAGracefulStop`, for JSON Lines, WebSocket and gRPC.
