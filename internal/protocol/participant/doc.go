// Package participant is the resource manager of Paxos Commit: it validates, locks, votes, applies
// decisions and remembers outcomes (rules S2-S8 and S10). It is a deterministic state machine on
// top of a paxos.Replica.
//
// Every replica has a Shard, which is a function of the chosen log. The leader also has a leader,
// which reflects the end of its log and holds everything that a failover may lose: queued requests,
// advisory locks and decisions that are applied but not yet chosen.
//
// A shard's leader consists of parts, such as its objects, its queue of requests and its log of votes (leader.go).
// Their lock entries, requests and votes come from pools of the executor, and are erased when they return there. A
// request that has waited is left to the garbage collector.
//
// # Conflicts
//
// Conflicts follow wait-die: a retry keeps its first attempt's priority, and a Prepare of several shards waits only for
// younger transactions. A batch from a hot object's queue counts as older than any other attempt, earlier batches
// included, so it waits and does not die.
//
// An update's read of an object that the previous transaction overwrote is an intent to write it (intents.go). Other
// updates' reads of that object wait for the next Prepare on it, or for twice the usual time until one. At most three
// wait, and none for a hot object. An intent refuses nothing.
//
// # Snapshots
//
// A snapshot pins every shard, chooses a cut, and waits until each shard's resolved time has reached the cut and its
// pin has the changes up to there. An export takes a barrier. A backup takes the highest time that any leader has
// before it confirms its ballot, which pauses nothing. It writes no log entry. A pin outlives its server's leadership
// but not its process or replica; backup and export then start again. Pins expire 30 s after their client's last
// request.
package participant
