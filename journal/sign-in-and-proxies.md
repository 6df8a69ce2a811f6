# Company sign-in, token renewal and proxies

## Problem

Tokens of an identity provider were refused, and nothing recorded who had drained a server or exported the data. Behind nginx or HAProxy, a watch was
buffered, or cut after an idle minute. A token's expiry closed its connection, which emptied the cache and reloaded every watch. With a provider's
tokens that would happen every few minutes.

## Decisions

| question | options | choice and reason |
|---|---|---|
| Where roles live | System keys; a gossiped list like revocations; the layout | The layout. System keys are unreadable in the outage in which an operator wants the status page. Gossip would be the third copy of that mechanism. The cost: a change needs shard 0, and backups omit roles. |
| Library | `coreos/go-oidc`; `keyfunc` on `golang-jwt` | `keyfunc`. The JWT library was in use already, and it refreshes on a timer, limits refreshes for unknown key IDs, and keeps its keys while the provider is down. Discovery is one GET. `go-oidc` was not tried. |
| Renewal | Reconnect at the expiry; replace the token on the connection | On the connection, but only with the same name and rights. So a session's principal stays immutable, and nothing on the event loop changes. Any other token waits for the reconnect. |
| When to renew | Decode `exp` in the client; ask the server | The server states the remaining lifetime, so the client's clock does not matter. The client asks its source each time that half has passed, because caching sources return the old token until shortly before its end. |
| Heartbeat of JSON Lines | An empty line; an empty frame; a space | A space. An empty line breaks `JSON.parse` on each line, and a frame changes what existing readers count. |
| Heartbeat of gRPC | HTTP/2 pings; an empty response | An empty response. A proxy answers pings itself, per connection, so they say nothing about one stream. |
| Failures of an `EventSource` | A status code; an event | An event, because a page cannot read an error's body. A final failure sets the event ID `final`, and the reconnect with that ID gets 204, which ends the retries. |
| Audit log | A file of its own; the server's log | The server's log, past its level. Operators collect that already. Refusals are rate-limited, since anyone can cause them. |

## Results

`IDLE_SECONDS=620`, nginx 1.22.1 and HAProxy 2.6.12 with timeouts of 65 s, Chromium, tokens of 120 s. Through each proxy, the TypeScript client, an `EventSource`,
a WebSocket, JSON Lines and gRPC each got the first and the last value, and none reconnected. The client fetched 11 tokens, and `isCurrent`, polled every 100 ms, was never false.

With the heartbeats turned off, the short version fails through both proxies: the `EventSource` reconnects, and the gRPC stream ends.

## Found on the way

- The gateway pooled sessions by name, read and write prefixes and the admin right, but not by call rights. Two tokens with one name could use each other's.
  Roles would have made that common. The key now has all rights.
- `ca.pem` held the token key as a PEM block, which Java refuses. It is now a line of text. Java 17 and Python read the new file.
