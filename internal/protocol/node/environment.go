package node

import (
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/base/workcost"
	"github.com/dalmoor-freight/qgraph/internal/protocol/coordinator"
	"github.com/dalmoor-freight/qgraph/internal/protocol/link"
	"github.com/dalmoor-freight/qgraph/internal/storage"
)

// TickInterval is how often the environment calls Node.Tick.
const TickInterval = link.TickInterval

// Environment is a Node's only access to the outside. The server implements it with sockets, files
// and goroutines, and the simulator with an event queue. No method calls the Node, and only
// WaitForParallelWork blocks.
type Environment interface {
	// SendToServer delivers batch at most once. It may lose it. batch is valid only during the call.
	SendToServer(server uint32, batch *wire.PeerBatch)
	// SendToClient delivers batch in order, or ends the session. It borrows batch, with its strings and bytes.
	SendToClient(client uint32, batch *wire.ResponseBatch)
	// GetClientQueueBytes returns the size of the batches that still wait for client's connection.
	GetClientQueueBytes(client uint32) int
	// AppendLog writes batch to the write-ahead log. Once it is synced, the environment calls
	// Node.HandleLogSynced with its sequence or a later one. It borrows batch until then.
	AppendLog(batch *wire.LogBatch)
	// TruncateLog permits deleting the batches up to and including sequence.
	TruncateLog(sequence uint64)
	// RunAsync runs work concurrently with the Node and with other work, then calls done like any
	// other input of the Node. If work fails, it stops the server instead (S14).
	RunAsync(work func() error, done func())
	// ShouldRunInParallel reports whether one thread delays the inputs, and other cores are idle.
	ShouldRunInParallel() bool
	// StartParallelWork calls task with each index below taskCount, in any order, concurrently with the
	// Node and with each other. A task may call RunAsync.
	StartParallelWork(taskCount int, task func(index int))
	// WaitForParallelWork returns when all those calls have returned.
	WaitForParallelWork()
	// SaveLayout reports a new layout, which a restart passes in Config.
	SaveLayout(layout *wire.Layout)
	// Stop ends the server because of cause.
	Stop(cause error)
}

// Config describes one server process.
type Config struct {
	Server      uint32
	Incarnation uint64 // random and nonzero, drawn at process start (S11); also seeds all jitter
	Layout      *wire.Layout
	Store       storage.Store
	Limits      Limits
	// ExecutorCount is the number of groups of shards that can run in parallel, at most 256. Zero means one.
	ExecutorCount int
	// IsDiskNearlyFull may block, and run on any goroutine. Nil means that the disk never fills.
	IsDiskNearlyFull func() bool
}

// Limits bounds a Node's memory and its background work. Start from DefaultLimits.
type Limits struct {
	CacheBytes         int // cached objects, written back or not
	LogBytes           int // applied log entries kept for replicas that lag
	UnsyncedLogBytes   int // entries waiting for the disk
	UnchosenLogBytes   int // the leaders' entries that wait for a quorum
	SnapshotBytes      int // each of: the changes that backups and that exports have yet to read
	CheckpointLogBytes int // write-ahead log between checkpoints
	// LiveStarvationTimeout is how long a live query may skip cuts before the leaders keep a history for it.
	LiveStarvationTimeout time.Duration
	CheckpointInterval    time.Duration // the longest time between checkpoints of a changing server
	LargeRequestCost      time.Duration // from which a request is background work
	TransferChunkBytes    int
	TransferBufferBytes   int // received items that wait for the Store; a sender has a quarter of it in flight
	SubscriptionEntries   int // each table of who caches what
	ChangedKeyBytes       int // recently written keys, against which scans are validated
	CallResultBytes       int // results of recent function calls
	WatchBytes            int // each of: the clients' watched keys, and their unsent changes
	LiveQueryBytes        int // the objects and changes that live queries hold
	LiveSpareEntries      int // that a live query first loads of a range, beyond its members
	ChangeSegmentBytes    int // changes that collect in memory before they are written (H7)
	FeedPageBytes         int // one response of the change feed
	FeedCacheBytes        int // each of: the feed's recently read transactions, and its consumers' unacknowledged ones
	UsageEntries          int // objects of which the leaders keep statistics for automatic placement
	MovesPerSecond        int // objects that automatic placement moves; 0 turns it off
	Requests              int // client requests in progress
	RequestBytes          int // each of: requests in progress of one priority, waiting lock requests, and the refreshes of views
	CommitBytes           int // large commits in progress of which the server is a replica
	RequestsPerClient     int
	MaxListedParticipants int           // an attempt with more is wide (S18)
	MinParallelInputs     int           // fewer are not worth waking other threads for
	BarrierInterval       time.Duration // the least time between two barriers that succeed
	LowWatermarkLag       time.Duration // how far the low watermark trails the cluster time
	OutcomeRetention      time.Duration // how long an unacknowledged commit stays on disk
}

// DefaultLimits returns the limits for a server that may use memoryBytes in all.
func DefaultLimits(memoryBytes int) Limits {
	return Limits{
		CacheBytes:            memoryBytes / 4,
		LogBytes:              memoryBytes / 16,
		UnsyncedLogBytes:      min(max(memoryBytes/16, 8<<20), 64<<20),
		UnchosenLogBytes:      max(memoryBytes/16, 32<<20),
		SnapshotBytes:         max(memoryBytes/7, 256<<20), // with less, backups fail under heavy writes
		CheckpointLogBytes:    min(memoryBytes/4, 1<<30),
		CheckpointInterval:    time.Minute,
		LargeRequestCost:      workcost.LargeCost,
		TransferBufferBytes:   min(memoryBytes/32, 32<<20),
		TransferChunkBytes:    256 << 10,
		SubscriptionEntries:   memoryBytes >> 12,
		ChangedKeyBytes:       memoryBytes / 64,
		CallResultBytes:       memoryBytes / 16,
		WatchBytes:            memoryBytes / 16,
		LiveQueryBytes:        memoryBytes / 8,
		LiveSpareEntries:      8,
		ChangeSegmentBytes:    min(memoryBytes/64, 32<<20),
		FeedPageBytes:         1 << 20,
		FeedCacheBytes:        min(memoryBytes/32, 64<<20),
		LiveStarvationTimeout: 200 * time.Millisecond,
		UsageEntries:          memoryBytes >> 12,
		MovesPerSecond:        10_000,
		Requests:              8192,
		RequestBytes:          min(max(memoryBytes/32, 16<<20), 64<<20),
		CommitBytes:           memoryBytes / 24,
		RequestsPerClient:     4096,
		MaxListedParticipants: coordinator.DefaultMaxListedParticipants,
		MinParallelInputs:     16,
		BarrierInterval:       time.Second,
		LowWatermarkLag:       2 * time.Second,
		OutcomeRetention:      24 * time.Hour,
	}
}
