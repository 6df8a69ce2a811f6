# Clients were stranded

- **Found by** independent tests of the Go client, of membership changes and of the connectors.
- **Symptom.** Five servers joined and the five old ones were drained: 19 of 20 connected clients then failed for good. Behind a load balancer, a TypeScript client stayed on an isolated server.
- **Causes.** A client learned addresses only from a `Welcome`. And TypeScript left a server only if it knew a second URL.
- **Fix.** A server sends its new list of addresses to every connection, also an idle one. Polling was rejected: it costs 30,000 idle clients' requests, and can miss a quick replacement.
  An idle client that has lost its connection reconnects after a minute, so that it keeps getting the list. TypeScript dials its only URL again unless that is a server's own address, as Go does.
- **Cost.** Two new fields of `ResponseBatch`, which older clients ignore, and one message per connection and change. A client that is cut off during the whole replacement still needs a host name or a load balancer.
- **Tests.** `TestIdleClientIsToldOfAServerThatJoins`, `TestIdleClientReconnectsToAnAnnouncedServer` and `scripted.test.ts`.
