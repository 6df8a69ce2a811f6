// Package feed is the change feed (H7), as a deterministic state machine. Every server has all four roles:
//
//   - As a leader, it is the source of its shards' changes and resolved times (source.go).
//   - As a replica, it copies the changes of a transfer or of a damaged segment (copier.go), and expires changes (expiry.go).
//   - As a session server, it fetches all shards' changes, or those of a partition (fetch.go), joins them into transactions (merge.go), and
//     selects pages of those (read.go).
//   - As the leader of the consumer table's shard, it stores the consumers' cursors (table.go), and leases their
//     transactions (consumer.go) or their partitions (partition.go).
//
// # Retaining changes
//
// The front end gives each part of an attempt an origin: its wall time and, in one part, the principal and what each
// member of a batch has changed. A vote with an origin is retained, so replicas agree whatever retention they know of.
// A leader that knows of the retention refuses any other. A server's copy of the metadata may be outdated, so a shard
// logs the retention before it answers a reader, and a leader with an older copy obeys that entry
// (protocol/participant/retention.go).
//
// A shard's changes are numbered in the order of its log. They collect in memory, and those of all shards are written
// as one immutable segment, before any checkpoint that covers them. A change omits index entries and the content of an
// object that only moves, and a part with only index entries is no change.
//
// Changes are part of a replica's state: it installs a checkpoint only once it has saved the retained changes up to
// there. So every voter has them, or the log entries that produce them. The receiver of a transfer copies only those
// that it lacks, most of them before the sender captures the checkpoint (protocol/node/install.go, copier.go). A
// damaged segment leaves a gap. The replica serves no cursor before it, and copies it from any server; a former replica
// keeps its changes until they expire. A gap that no server can fill expires the cursors before it.
//
// The front end also marks the writes whose previous value the retention keeps, and the leader adds that body to its
// vote. The origin of an excluded attempt names the excluding retention, and a leader that knows a later one refuses
// it. A shard keeps the time of its last excluded commit, which ends a backup's cursor. It also keeps that time and the
// wall time for each excluded prefix, which end a read of one key with that prefix.
//
// # Expiry
//
// A cursor needs all shards, so they share one expiry time, which never falls and travels with pings. A server raises
// it to the end of one of its segments if that is older than the age limit, or if its later segments alone reach the
// size limit. It reads the retention in a transaction first, and counts only the ages and changes up to that
// transaction's start (expiry.go). A shard also has the time of its last change of an application's key, so the expiry
// of the cluster's own later changes ends only a backup's cursor.
//
// # Readers
//
// A reader's session server asks each leader's server for the changes of all its shards. That closes a time (H4), and
// answers up to the resolved time (H5). Readers share the merged result, and those at the end share one such request
// per 20 ms. For a reader that is behind, the next request starts in advance.
//
// A partition of the feed is a range of the key's hash. Leaders filter their changes by it, so each partition has its
// own merger. The origin with the principal lists the hashes of the other parts' keys, and so reaches each partition
// that needs it. Partitions share what a leader has read of a segment (storage/changelog/run_cache.go). A segment also
// has an index of those hashes, by which every leader finds one key's changes.
//
// Each second the leader of one shard reads the latest cursor, and then its replicas' wall clocks. It commits both as a
// time marker, a system object that only backups read, unless the previous marker is the only change since
// (server/timemarker). A restore to a time selects by markers alone.
//
// # Consumers
//
// One system object has the consumers' cursors. Its commits are no changes, unless they add, remove or redefine a
// consumer. The leader of its shard keeps their leases in memory, so its successor starts at the stored cursors. The
// object also has an upper bound of each consumer's lease durations, and the successor waits until that has passed
// without a renewal of an unknown lease. The leader leases a transaction only once each earlier one that changes one of
// its keys is acknowledged, or is in the same lease. Each request about a consumer raises the object's version, and
// changes the consumer only if no other request about that name has followed the version that it expects (versions.go).
// For a partitioned consumer, that leader only offers a partition's cursor. The worker's session server reads from
// there, and gets a lease of that range if the cursor is unchanged and no lease exists (partition.go).
package feed
