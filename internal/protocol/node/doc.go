// Package node is one server as a deterministic state machine: messages, disk completions and ticks
// in, messages and disk writes out. It wires the protocol packages together and owns checkpoints.
// The server and the simulator both drive it through an Environment.
//
// A commit passes through session server (admission), commit (coordinator), shard (validation, locks and the
// vote) and paxos (replication), and back. Frequent inputs are queued, and handled by the next flush,
// on several cores if there are many (inbox.go).
//
// A server ticks every 10 ms. After a second without work it ticks and pings every 250 ms (idle.go), so it notices a
// silent peer up to that much later.
//
// Received frames, inboxes and log entries are in reused memory. A function borrows the bytes that it is passed until
// it returns (base/buffer), and a state machine may refer to an entry until the log names it in DetachEntries
// (protocol/paxos/log_memory.go). Tests overwrite each released buffer.
//
// # Checkpoints and transfers
//
// Chosen entries change a write-back cache. A checkpoint writes its changes and every replica's state to Pebble in one
// atomic batch, after which the write-ahead log before it is recycled. Pebble's own log is off, and every batch is
// ingested as tables. A replica that a transfer has installed is saved on its own, with the last log batch that it
// covers, and replay skips its accepts up to that batch.
//
// A checkpoint starts after a minute, when the changes fill half of the cache, or when the log is large: eight times
// the changes, but at least a quarter of --memory or 1 GiB, whichever is less, and at most four times that. Its writer
// pauses while it is ahead of a schedule that ends halfway to the next, or to a full cache. Compactions pause until
// they fall behind (storage/pebblestore/pacing.go).
//
// A receiver of transfers writes up to four batches at a time, and withholds acknowledgements while it buffers more
// than a 32nd of --memory. A sender has a quarter of that in flight per receiver, and at most 32 transfers that are not
// installed yet (transfer.go, install.go).
//
// # The layout
//
// The layout lists the servers and each shard's desired replica set. The placement controller keeps it on shard 0, and
// servers pass each other its changes, along a tree (layout.go). The first layout is a ring (base/placement/ring.go).
// Each leader moves its own shard towards it. A replica set lists preferred zones first. With shard 0 down only
// rebalancing waits.
//
// The layout also has the cluster version, and marks an unfinished restore. Servers then close applications' sessions,
// leaders refuse their commits, and each batch carries the layout until its receiver has it (admin/backup/restore.go,
// restore.go). A handshake tells clients that a restored cluster replaces its ancestors only once an operator has
// promoted it (base/wire/promotion.go). An address is only a hint: each handshake checks the cluster's ID, and servers
// that have moved find each other without a quorum (net/transport/discovery.go).
package node
