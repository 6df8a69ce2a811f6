package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/node"
)

// maxServerCount includes the servers that join during a run.
const maxServerCount = 11

// config is everything that a seed draws before the run starts.
type config struct {
	usesRealPlacement bool // instead of random replica sets
	// firstClusterVersion is that of the first layout. Zero means wire.BinaryVersion.
	firstClusterVersion wire.ClusterVersion
	// transferBytesPerSecond, unless 0, limits the checkpoint chunks on each link. Later batches wait behind them.
	transferBytesPerSecond int
	// changeCapacityBytes, unless 0, is the size of a change log above which its disk is nearly full.
	changeCapacityBytes uint64

	serverCount, faultTolerance, shardCount int
	limits                                  node.Limits
	segmentBytes                            int

	networkLatency, clientLatency, diskLatency, flushDelay time.Duration

	cpu cpuModel

	// latencySpread is the ratio of the slowest link to the fastest.
	latencySpread time.Duration

	clientCount, watcherCount int
	takesSnapshots            bool
	newWorkload               func(*simulation) workload
	// workloads, unless empty, replaces those that newInvariantWorkload draws.
	workloads []string
	// transactionCount is about how many transactions start while faults are injected.
	transactionCount    int
	maxBurstLength      int
	acknowledgementLoss float64
	generatorConfig
	feed feedConfig

	faults                   []*faultKind
	faultPhase, meanFaultGap time.Duration
	maxFaultDuration         time.Duration
	recoveryCrashProbability float64
}

func drawConfig(r random) config {
	c := config{
		faultTolerance: drawElement(r, 1, 1, 2), shardCount: drawElement(r, 1, 2, 2, 3, 3, 4, 5, 8),
		limits: drawLimits(r), segmentBytes: drawElement(r, 1<<10, 4<<10, 64<<10),

		networkLatency: r.drawDuration(50*time.Microsecond, 10*time.Millisecond),
		clientLatency:  r.drawDuration(50*time.Microsecond, 10*time.Millisecond),
		diskLatency:    r.drawDuration(50*time.Microsecond, 10*time.Millisecond),
		flushDelay:     r.drawDuration(time.Microsecond, time.Millisecond),

		clientCount: 2 + r.IntN(6), transactionCount: 150 + r.IntN(500),
		newWorkload: newInvariantWorkload, maxBurstLength: 5,
		watcherCount:        drawElement(r, 0, 0, 1, 3),
		acknowledgementLoss: drawElement(r, 0, 0.1, 1),

		faultPhase:               r.drawDuration(time.Second, 6*time.Second),
		meanFaultGap:             r.drawDuration(40*time.Millisecond, 600*time.Millisecond),
		maxFaultDuration:         r.drawDuration(200*time.Millisecond, 4*time.Second),
		recoveryCrashProbability: drawElement(r, 0, 0.3),
	}
	c.latencySpread = max(1, min(drawElement[time.Duration](r, 1, 4, 30), 20*time.Millisecond/c.networkLatency))
	replicaCount := c.getReplicaCount()
	c.serverCount = min(replicaCount+drawElement(r, 0, 0, 1, 1, 2, 3, 4, 6), 9)
	// Each run leaves out most kinds, so that the rest combine often.
	enabledFraction := drawElement(r, 0.15, 0.3, 0.6)
	for len(c.faults) == 0 {
		c.faults = drawFaultKinds(r, faultKinds, enabledFraction)
	}
	c.takesSnapshots, c.restartsCalls = r.drawBool(0.5), true
	return c
}

// drawFaultKinds selects each of kinds with the given probability, and repeats it according to its weight.
func drawFaultKinds(r random, kinds []*faultKind, probability float64) (selected []*faultKind) {
	for _, kind := range kinds {
		if r.drawBool(probability) {
			selected = append(selected, slices.Repeat([]*faultKind{kind}, kind.weight)...)
		}
	}
	return selected
}

// drawLimits makes each limit tiny in about half of the runs, so that rare paths are common.
func drawLimits(r random) node.Limits {
	limits := node.DefaultLimits(64 << 20)
	shrink := func(limit *int, values ...int) {
		if r.drawBool(0.5) {
			*limit = drawElement(r, values...)
		}
	}
	shrink(&limits.CacheBytes, 4<<10, 16<<10, 64<<10)
	shrink(&limits.LogBytes, 256, 2<<10, 16<<10)
	shrink(&limits.UnsyncedLogBytes, 2<<10, 64<<10)
	shrink(&limits.CheckpointLogBytes, 2<<10, 16<<10)
	if r.drawBool(0.5) {
		limits.LargeRequestCost = drawElement(r, 120*time.Microsecond, 240*time.Microsecond)
	}
	shrink(&limits.TransferChunkBytes, 128, 1<<10)
	limits.TransferBufferBytes = 8 * limits.TransferChunkBytes
	shrink(&limits.SubscriptionEntries, 4, 64)
	shrink(&limits.Requests, 8, 64)
	shrink(&limits.WatchBytes, 4<<10)
	limits.CheckpointInterval = r.drawDuration(100*time.Millisecond, 3*time.Second)
	limits.LowWatermarkLag = r.drawDuration(100*time.Millisecond, 2*time.Second)
	limits.OutcomeRetention = drawElement(r, limits.LowWatermarkLag+r.drawDuration(100*time.Millisecond, 2*time.Second), 24*time.Hour)
	if limits.CheckpointInterval%2 == 0 { // a draw of its own would change every seed
		limits.MaxListedParticipants = 2
	}
	limits.BarrierInterval = limits.LowWatermarkLag / 10
	return limits
}

func (c *config) getReplicaCount() int { return 2*c.faultTolerance + 1 }

// getCommitLatency estimates how long a commit takes without faults.
func (c *config) getCommitLatency() time.Duration {
	return 4*c.networkLatency + c.diskLatency + 2*c.clientLatency
}

// getSlowCommitLatency is getCommitLatency with one round trip on a slow link.
func (c *config) getSlowCommitLatency() time.Duration {
	return c.getCommitLatency() + c.networkLatency*c.latencySpread + 4*c.flushDelay
}

func (c *config) describe() string {
	var names []string
	for _, kind := range c.faults {
		names = append(names, kind.name)
	}
	withoutFaults := *c
	withoutFaults.faults = nil
	return fmt.Sprintf("%+v faults: %v", withoutFaults, slices.Compact(names))
}
