// Package sequencer orders the transactions that run at the leader of one shard, and merges them into attempts.
//
// Transactions run in parallel, each with its own attempt, until two use the same object. That object then gets a
// queue. One transaction of a queue runs at a time, on an overlay of the earlier ones' writes, and those that run while
// one batch commits form the next. If other writers get a batch refused, the queue takes one advisory lock for all its
// transactions, and runs them again under it. So conflicts never take a transaction out of its queue, and cost each
// batch a bounded number of round trips.
//
// Leaders validate every attempt, so only Batch.canAdd and Batch.seal bear on safety (C3). All else decides who runs when.
//
// A Sequencer is a deterministic state machine, and is not safe for concurrent use. Each input takes the monotonic time.
//
// # Runs that cannot join a batch at once
//
// A run has the turn while it is the one transaction of its queue that runs.
//
//   - If it needs another shard's object, the sequencer ends the run, fetches the object and runs the call again. The
//     second such run goes on without the turn, so it fetches a chain of reads. From the third on, the queue waits for
//     the read.
//   - If it reads an object that a recent batch has written or fetched, the sequencer shows its copy for two commit
//     times. A call that has been deferred gets copies up to 512 calls old.
//   - If it uses a key that an unfinished batch deletes or moves, the sequencer runs the call again after that batch.
//   - If it is in a batch that a conflict refuses, the sequencer takes one advisory lock on the read and write sets of
//     all waiting calls, on all shards, and runs them again under it. The next batch is optimistic again.
//   - If it is in a batch that is aborted without a named key or shard, as after a participant's timeout, the sequencer
//     runs the batch's calls again.
//   - If it may have caused two other refusals, has run 16 times, or would add another shard's hot object to that lock,
//     the sequencer detaches the call. It becomes an ordinary transaction, which finds its own error.
//
// A call that scans, uses counters, edits references or computes for 5 ms is an ordinary transaction too. To the queue
// it is one more writer.
//
// Calls pass the worker's admission first. One that joins a queue of eight or more holds no slot there.
// A queue refuses a call once that has waited for its maximum queue delay, or has a third of its timeout left. It
// refuses an arrival at once if its oldest call has waited for longer than that delay, or if 2,000 calls wait. The default
// delay is a third of the timeout, and applies only to a call that arrives behind a full batch.
//
// Safety does not depend on where a call runs. A server that finds the key on another shard redirects the client, which
// asks the server to ignore that after three redirects.
package sequencer
