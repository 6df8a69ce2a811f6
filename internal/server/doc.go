// Package server runs one server: it connects the protocol state machine of package node to sockets,
// files and the clock.
//
// A Server owns what lasts as long as the process: the data directory, the listeners and the
// counters. Once it has a cluster it runs an instance, which is one incarnation of the node with its
// store, log, peer connections and sessions. Damage that cannot be confined to some replicas replaces
// the instance by an empty one.
//
// One goroutine, the event loop, owns the node, and reads and writes the sockets unless helpers do. Everything that
// blocks or takes long is elsewhere: handshakes, large and administrative requests, the log writer
// and a worker pool for the store.
//
// # Threads
//
// The event loop (loop.go) handles all inputs that have arrived and then flushes once. It prefetches the memory for 32
// messages at a time (protocol/node/prefetch.go), and waits 0.5 ms between iterations when its machine is short of
// cores (pacer.go). It starts each sync itself, through io_uring where that is allowed (log_writer.go).
//
// A server's replicas are divided among executors (internal/protocol/executor). Frequent messages wait in an inbox per
// executor. A server has up to three helper threads, two fewer than its --cpus (helper_pool.go). They start once inputs
// wait 0.25 ms for its loop and that many cores are idle, and stop after 3 s of little work, or when they lose their
// cores (parallelism.go). One of them then reads all sockets and starts the syncs, beside the loop, which takes that
// work back for each tick and while the helper sleeps (io_lock.go). They and the loop share the executors' inboxes and
// the socket writes. The followers then apply on the helpers while the loop goes on, and whatever needs a replica first
// joins the executors (protocol/node/parallel.go). Helpers spin between jobs, so a saturated server commits more, for
// more CPU per commit.
//
// Executors run in parallel, so a replica's code changes only its own shard and executor, and reaches other state
// through RunExclusively. The simulator runs them one at a time, so only the race detector checks this.
//
// # Memory
//
// Of --memory, 48 MiB are for the program itself. Pebble's block cache gets an eighth of the rest, and the Go heap 90%
// of the rest, less the block cache if cgo keeps that outside. Once a second, the cache gets what else in the heap is
// not live, less headroom for the collector: about three fifths of a --memory of several GiB (runtime.go). Workers do
// all reads of Pebble, never the event loop. memory_shares.go and node.DefaultLimits bound the work in progress.
//
// # Calls
//
// A function runs on the leader of its call's key, outside the event loop. That server's worker is one client of the
// cluster, with all rights and a session that needs no socket (local_session.go). Each transaction checks its own
// caller's rights (client/txn/worker.go).
//
// A call normally passes between threads twice. The event loop adds it to a run queue, whose goroutines take many calls
// per wake-up (task_queue.go). One runs the function on the leader's memory, and queues its reads and writes as a
// commit, unencoded. The loop gives the worker its responses before each flush, so the caller's answer and a hot
// object's next batch leave in that flush (calls.go).
//
// While the helpers spin, those that do not poll take the calls, and no thread is woken. A run that blocks, or takes
// over 0.3 ms, keeps its goroutine, and another becomes that helper (borrowed_context.go).
//
// A function is an entity of the metadata, and its module is chunks on the same shard (client/functionstore). A
// deployment first lets every server that answers compile the module (server/deployment). One transaction then writes
// the module and the entities, and deletes the modules that no function uses. Servers keep modules on disk, and fetch a
// missing one from a peer or else from its chunks. A server that hears of a newer metadata version starts no call until
// it has fetched that, or for 4 s. So only a server that is cut off from the change runs an older version.
//
// A module runs in a WebAssembly sandbox (server/sandbox). Added instructions meter its loops and mark the memory that
// it writes, and after each run that memory is restored to its state after init. They also record an init that uses the
// clock or random values, which the server refuses. The same rewriting removes most bounds checks and indirect jumps
// from the machine code (server/sandbox/instrument). On Linux, a module's instances map its memory copy-on-write.
package server
