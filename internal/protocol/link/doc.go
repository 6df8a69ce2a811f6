// Package link batches the messages between two servers and detects failures.
//
// Batches are numbered per pair. The receiver drops duplicates and reports a gap as a reset before
// it delivers the next batch, and the sender learns of it too. So between two resets a link is a
// reliable FIFO channel to one incarnation, whatever the transport does. Ballot confirmation (S8)
// and the rule that a Prepare arrives at most once (S3) rely on that.
//
// # Failure detection
//
// Failure detection is per link, between replication peers and wherever a reply is due. A broken connection starts a
// failover at once. An unanswered ping does after twice the longest recent delay, plus two round trips (base/accrual).
// That timeout is 60 to 500 ms, and at least 120 ms for ten minutes after this server or two others have stalled. A
// server's own stalls count against nobody. A part of a frame counts as an answer, and its receiver sends a batch per
// tick meanwhile. A replication peer tells every server of its suspicion, which shortens their own timeouts
// (suspicions.go). Clients judge their pings with the same detector, and leave a late server once another reports it
// (client/connpool/detector.go). A pre-vote keeps a flapping server from deposing a leader. The timeouts of elections
// and replication follow the links' round trips, and wait for a slow disk that the quorum needs
// (protocol/paxos/timeouts.go).
//
// A server's health score adds up its network, log and CPU delays, and those of stalled reads and checkpoints
// (protocol/health). If that stays far above its peers' median for 450 ms, or 200 ms if it is very high, the server is
// slow and hands its leadership over. The lowest round trip to a peer in another zone is distance, and does not count.
//
// # Relays
//
// A link that is cut while both ends reach a third server is relayed through that server until the direct path works
// again. The links to and from a relay may be relayed too, so reachability is transitive, and a partial partition acts
// as a complete one or as none (relay.go). A server that is cut off, slow or stopping advises its clients to move. One
// that cannot reach a majority of a shard's replicas names them in its failure, and the transaction continues at any of
// them that the client reaches (client/txn/unavailable.go).
package link
