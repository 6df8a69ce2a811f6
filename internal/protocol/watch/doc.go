// Package watch streams serializable snapshots of watched keys from shard leaders to clients. It is
// a deterministic state machine, like the other protocol packages.
//
// A frame is a cut: all commits below one microsecond of commit time (H1 to H5).
//
// A leader's Publisher pushes each committed write to the session servers that subscribe to its key,
// with a resolved time below which no further write can follow. A session server's Hub sends a watcher
// the changes below the lowest resolved time of its shards.
//
// A client loads its keys with ordinary reads: all at the start, and after a gap those that have changed (resumption.go).
// A frame is marked consistent only above the commit times of all that those reads can have seen (H8).
//
// A live query's objects depend on the data, so the Hub itself keeps copies of them, and evaluates the query
// at each cut (live_query.go).
//
// # Pushes and loads
//
// A session server subscribes once per watched key, on the shard that has the object (P5). At each multiple of 50 ms
// every leader closes a time, and pushes it with the committed writes and the undecided ones. The session server sends
// a watcher the changes below the lowest resolved time of its shards. A push without changes goes through one relay per
// 32 servers, which passes on those of all leaders together. It counts only if its receiver has the direct push before
// it (relay.go). A push wakes the watchers that wait for it, and each flush serves a few (scheduling.go). Their frames carry
// the invalidations of a client that only watches. A slow client's backlog keeps only the last change of each key.
//
// A client loads its keys with ordinary reads, at the start and after a dropped backlog. It shows its copies only at a
// cut past its session server's clock at the end of those reads. Watches never validate, lock or delay a commit. A
// session server lets its watchers load about 1,000 keys or 64 prefixes at a time.
//
// A sample of a watch's keys tells on which shard to subscribe to the others (locations.go). A new leader answers only for
// the keys that may have changed (resubscription.go). A leader indexes, answers and frees a bounded number of keys per tick
// (subscription_backlog.go, questions.go).
//
// In a large cluster, a session is advised to move to the leader of most of its calls and watched changes
// (protocol/frontend/session_advice.go).
//
// # Live queries
//
// A live query is evaluated by the session server, which keeps copies of its objects and applies the pushed changes
// below a cut (live_query.go). If the result then has a new member, the cut is held until that member's page has
// arrived. A page comes through the leader's stream of changes, so exactly the later adds apply to its counters. It
// names a time that its object's last change does not exceed (H8), and omits a body that the query still has. If that
// time is past the cut, the cut is raised and the members are selected again. A result is sent only once every source
// has its page and is resolved through the cut. After 200 ms of such skipped cuts, the query asks for pages as of its
// cut, and the leaders keep a history of their latest changes for 5 s (history.go). A range is one subscribed prefix
// per partition, of which the session server scans and keeps the first entries. A leader ends those subscriptions when
// it logs the drop of their index (H10). A live count or sum keeps all entries of its range, and no object (totals.go).
package watch
