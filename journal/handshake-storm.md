# A storm of TLS handshakes sustained itself

**Problem.** With 30,000 live lists in 3,000 TLS sessions, and five servers and all clients on 8 cores, 3 of 8 runs of `bench/rangerights` stalled for good.

**Cause.** Profiles of a stalled run had 70% of a client's CPU in dials, and up to 92% of a server's in accepted handshakes. A client whose ping is late dials another server.
Each accepted connection had its own goroutine, so the event loop was one of thousands that were runnable, and one server sent no watch frame for 25 s.
Its peers and clients took it for failed, and those clients dialled too.

The benchmark's clients made that worse. Each has one address and no discovery, so it took that address for a load balancer's, and dialled it five times per search.

**Experiment.** The benchmark with discovery, 1,000 transfers a second and a timeout of 1 s. Two servers pause for 3 s. Each figure is one run's commits in the 15th second after the transfers began.

| change | all on 8 cores | clients on other cores |
|---|---|---|
| none | 0, 0, 0, and none at all from the third second on | 1,001, 1,000, 992 |
| A: half of a server's threads compute key exchanges, and the others wait for up to 2.5 s | 1,000, 635, 1,000 | 1,000 |
| B: a client's searches for a standby back off to 16 s | 0 | 1,002 |
| A and B | 312, 183, 76, 811 | 1,000, 999, 999 |

**Decision.** A, on both ports (`net/connlimit/handshakes.go`). A connection has its permit only from the ClientHello to the answer, so a silent client delays nobody.
The Go client also no longer repeats an address that a server advertises as its own: in a unit test, 1,500 dials in two minutes became none.
With both, the unchanged benchmark finished in 5 of 5 runs.

**Wrong guesses.** B was built first, because the clients' profiles came first. It gained nothing alone and slowed the recovery with A, so it was reverted.
A client without a standby probably waits for its timeout and then dials every server. A gains nothing while the servers have cores of their own: every variant then recovered within about 10 s.

**Open.** On saturated cores the recovery takes 10 to 15 s, and almost nothing commits during the pause. Next: skip the key exchange of a dial that its client has cancelled,
let peers pass the queue, and resume TLS sessions. `TestCancelledDialGetsNoKeyExchange` shows the first of these, and is expected to fail. No test has the whole storm.
