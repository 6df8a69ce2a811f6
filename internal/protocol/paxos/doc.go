// Package paxos replicates one log per shard with Multi-Paxos: acceptor, election, leader and
// membership (rules S1 and S11-S13). It is a deterministic state machine: messages and ticks in,
// messages and write-ahead log records out.
//
// A Host has all replicas of one server. They share one write-ahead log and the links to other
// servers, and an idle replica costs no message and no timer.
//
// # Replication
//
// A leader's primary quorum is itself and its first F successors in the layout. Only those get entries and ballot
// confirmations at once. All followers do while one of those is suspected, much slower or more distant than another, or
// once it is late by its usual latency plus 3 ms.
//
// Work that no client waits for is deferred:
//
//   - Replicating a decision or a new chosen index waits for the shard's next vote, or 50 to 150 ms.
//   - Replicating to the followers outside the primary quorum waits for 50 to 150 ms, or 256 KiB of entries.
//   - The frame, the sync and the reply for either of those waits for other work on that link or disk, or 20 to 30 ms
//     each; a request that needs the entry ends the wait.
//   - Sending an invalidation waits for the link's next batch, or 25 ms; to a client that only watches, its next frame,
//     or 250 ms.
//   - Sending an acknowledgement or the answer to Decide waits for the link's next batch, or 150 ms.
//   - A follower's applying of chosen entries waits for 100 to 200 ms, more than 128 entries, a change of
//     configuration, or its election.
//
// # Returning servers
//
// A server that returns gets the entries that it has missed one replica after another, with 256 KiB in flight per
// leader (catch_up.go). Until all are current, it leads and coordinates nothing. It then takes its shards back, about
// one per tick from each leader. That waits for its probation: a healthy second, or 30 s to 4 minutes if the same
// process has been silent or slow repeatedly. It lasts while that process stays clearly slower than its peers, and for
// 30 s more (protocol/health/probation.go).
package paxos
