// Package frontend serves the clients that are connected to one server. It admits their requests,
// forwards reads to the shards' leaders and commits to a coordinator, and pushes invalidations. It is
// a deterministic state machine, and a waiting request is a table row.
//
// The front end is divided into parts, each of which uses only earlier ones: admission, sessions, the locator of keys,
// forwarded requests, calls to leaders, the catalog, advisory locks, reads and commits (frontend.go).
//
// # Request memory
//
// The generated code decodes a read, commit or validation once, into an arena of reused structs (base/wire/arena.go).
// The checks and the leader see those same values. Released memory is erased, so that a later use fails.
//
// Each part has its own lifetime:
//
//   - A request's structs, its response, and the items of a read: until the flush that sends the response
//     (operation.go).
//   - The structs of a Prepare or a read at its leader: until the handler returns; the leader copies what it keeps.
//   - The keys and contents of a request: they are never reused, so any table may keep them.
//
// # Caches
//
// Leaders track which servers cache an object, and session servers which clients, in bounded tables, and push
// invalidations. That only saves aborts. A client whose copies are invalidated or evicted before they save requests
// subscribes for only one read-write transaction or traversal in 64 (client/txn/cache_admission.go).
//
// A committed transaction's vector clock maps shards to log indexes: its own votes, and the entries that it inherits
// from the versions that it read or overwrote. Inherited entries are dropped once they are below their shard's
// watermark, and a stored clock keeps the 16 newest. A client uses clocks to notice that a cached copy without a group
// is older than something else that it has read. Safety uses own entries only (S5).
//
// # Hot objects
//
// Advisory locks live in a leader's memory (protocol/participant/advisory). They decide who runs next, never what may
// commit. There are two kinds:
//
//   - An update's lock refuses other transactions' writes. It is exclusive on the keys that the update writes, and
//     other updates may share those that it reads. It covers neither index entries nor keys that a run chooses anew,
//     so a write under an older lock takes priority over the reads of a younger one.
//   - A view's shared lock makes writes wait, and does not itself wait for an update's lock. An attempt of several
//     shards that started before the view asked for its locks could deadlock with it, and is refused instead. A batch
//     takes priority over those locks.
//
// Readers cannot starve a writer. Once a transaction has been blocked for one second, it takes priority over new
// shared locks. From 8 s after its start, a writer also takes priority over the reads of new updates' locks.
//
// An automatic move overrides the lock of a younger update, unless that is wide, slow or starving. A transaction with
// over 16 reads of one object, such as of its counters, locks the whole object when it prepares.
//
// Updates take turns on a hot object in these steps:
//
//  1. An object is hot while its writers have over 7 conflicts a second, plus one per three writes. Reads of it take no
//     lock.
//  2. A run that writes a hot object, or keeps conflicting, sends its read and write sets to the object's leader
//     (client/txn/lock.go). That server keeps one queue per connection and object. Only its oldest request waits for
//     the lock, by age (lock_queues.go). A request that reaches another server, or also writes an object with a much
//     longer queue, is redirected to that queue (lock_redirects.go). So are the waiting requests of a former leader. The
//     Go client waits for its connection to the named server, and uses the granting one until the lock ends.
//  3. The grant covers up to 64 requests of that queue, which form a batch. Their run times add up to at most 10 ms or
//     eight round trips, whichever is longer. Updates that compute for longer than a batch would save share none if
//     they write different hot objects, and lock all their keys (lock_overlap.go). The server locks the members' write
//     sets, on all their shards, and locks scanned ranges and the reads of a wide or starving member. It fetches the
//     changed copies, the objects that their references lead to, and those that recent runs have had to read under
//     their locks (lock_items.go). If the object has a backlog, three requests waiting at once within the last second,
//     a lock lasts only the client's round trip. The server then keeps copies of other servers' objects instead of
//     locking them: their leaders report each batch's vote, and invalidate on other writes (lock_copies.go). It still
//     locks those that others write often, and it starts automatic moves between two batches (lock_moves.go). A
//     grant that lacks a copy lets the next clients go first, up to three times, and none waits for a moving object.
//     The commit validates every copy. A client with a much longer round trip gets fewer turns (lock_order.go), and
//     none that would end after its deadline, or take over a quarter of the time that the others may wait.
//  4. The members run again in turn, and commit as one attempt (client/txn/batch.go). Its Prepare or its refusal ends
//     the lock. A transaction whose commit has been refused for good, but on stale reads, then runs alone. Its lock outlives
//     its Prepares, until the reads of the next refusal have been validated.
//  5. Otherwise the lock expires after two round trips, three times the members' run time and 2 ms. A read within 8 s
//     of the grant renews that lease, of at most 4 s, and makes it four times as long until the server has answered. A
//     wasted grant doubles the next. A leader ends the locks of a server that it suspects. A client releases the lock
//     before its run if the last two would have outlasted it, and fails the update after two such runs. Both clients
//     release a grant whose update has been cancelled. A client that lets a lease expire in silence gets no grant until
//     it sends anything, or for twice as long as it has been silent. A cancelled update withdraws its request.
//
// A lock that already has a key passes the requests for its other keys, unless they are older by over 200 ms.
//
// A run that scans and writes one shard, as a queue's consumer does, queues for the start of its range after one
// conflict, and its grant has the range's first page (lock_scans.go). A function that takes over 20 ms is slow. After a
// slow lock, a shard grants no other slow one for as long as that has lasted. A request that meets its lock releases
// its other keys and starts again. Both hold for a request's first 2 s (advisory/slow_locks.go). A slow request yields
// for at most ten of its run times, and only on a shard where a fast update has asked for a lock within a second.
//
// A hot object's queue refuses a lock request that has waited for its maximum queue delay, by default until it could no
// longer commit in time (lock_admission.go). It refuses nothing earlier until its oldest request has waited for a third
// of that. If the queue is then clearly longer than what it serves within the limit, at the rate of that wait, and its
// delay grows, it is cut, and refuses further arrivals at once. One object may use four fifths of a server's budget of
// requests, and so may one client (client_shares.go).
//
// # Locations
//
// Locations are hints. A client stores those of the keys at which its transactions start, of the objects that these
// refer to, and of keys that it has guessed wrongly (client/txn/location_hints.go). A read tries the client's hint,
// then the server's, then a guess, and then the directory. The guess is the shard of the key's referrer, of the
// previous read, or of another key of the same read. A hint whose shard has no leader is skipped. A client without a
// hint expects a group on its anchor's directory shard, and learns which key of a first read is usually that
// (client/txn/anchor_predictor.go). If it knows no anchor either, it asks the leader of the first key's directory. That
// server looks the key up there, and guesses its shard for the other keys (locator.go). A server that has a replica of
// a key's directory, even as a follower, prefers that replica's cached record to a guess. A join takes its anchor's
// group from a local replica too. A move first reads its object on the shard where the transaction has read it. If
// every server has every shard, the client sends the commit to that leader, or else to that of its largest part.
//
// # Overload
//
// Every queue and table has a limit. A waiting request is a table row, not a goroutine or a connection. Requests that
// wait for a shard's leader have a budget of their own, so a dead shard cannot use up that of the healthy ones, and
// after 2 s its requests are refused at once. New work is refused before any Prepare is sent; while disks are slow, a
// coordinator repeats an overloaded leader's refusal for the time of one sync (protocol/coordinator/backpressure.go).
// Recovery, replication and Resolve are not subject to the clients' budget. At most half of a server's threads compute
// TLS key exchanges, and a handshake that has waited 2.5 s for its turn fails (net/connlimit/handshakes.go).
//
// Scans, large reads and requests of 256 items or more share a budget per tick (protocol/participant/work_budget.go),
// and leave its queue at their deadline. They also wait while 8 MiB of large responses are on their way to the same
// server (protocol/participant/response_window.go). Every log entry is bounded at the vote
// (protocol/participant/rewritten_bytes.go). If reference edits and adds could rewrite over 16 MiB of stored data, the
// session server first asks the leaders for the sizes (measure.go).
package frontend
