# A client found no server while it was cut off from two

**Found by** an independent check of a record of clients' requests, once, at 20eb9ec on a busy machine.

**Symptom.** For 38 s, servers joined, were drained and changed their addresses. Two were then cut off from all clients for 3.5 s, and one Go client failed 17 calls with
"no server is reachable: none has answered for 2s". No answer was wrong.

**Probable cause of that run.** Three of the check's eight clients have `DisableDiscovery`, and keep the first addresses. Three runs of 100 s with the same faults gave
that message again, and each reported `ErrUnavailable` came from one of those three. That is the documented effect of the option. The original record was not at hand, so its client is unknown.

**Wrong guess.** That the client's list of servers was some seconds old. Servers announce each change.

**A bug with the same symptom,** found by reading the search. It dialed each address once, and then waited for the handshake timeout of the silent ones: 5 s in Go, 2 s in TypeScript.
A server that had refused, because it was restarting, was not dialed again in that time, so calls failed although it was back.

**Fix.** While a search waits for a silent server, both clients dial the others again, every 250 to 500 ms.

**Cost.** Up to four dials a second per refusing server and searching client, as the Go client already made when every server refused.

**Tests.** `TestSilentServersDoNotHideAServerThatReturns`, `TestSearchAmongSilentAndRefusingServersEnds` and `dialer.test.ts`.
