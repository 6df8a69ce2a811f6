package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/node"
)

// maxServerCount includes the servers that join during a run.
const maxServerCount = 11

// config is everything that a seed draws before the run starts.
type config struct {
	usesRealPlacement bool // instead of random replica sets

	serverCount, faultTolerance, shardCount int
	limits                                  node.Limits
	segmentBytes                            int

	networkLatency, clientLatency, diskLatency, flushDelay time.Duration

	// latencySpread is the ratio of the slowest link to the fastest.
	latencySpread time.Duration

	clientCount, watcherCount int
	takesSnapshots            bool
	// workloads, unless empty, replaces the drawn workloads.
	workloads []string
	// transactionCount is about how many transactions start while faults are injected.
	transactionCount    int
	acknowledgementLoss float64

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
		for _, kind := range faultKinds {
			if r.drawBool(enabledFraction) {
				c.faults = append(c.faults, slices.Repeat([]*faultKind{kind}, kind.weight)...)
			}
		}
	}
	c.takesSnapshots = r.drawBool(0.5)
	return c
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
	shrink(&limits.TransferBytesPerSecond, 64<<10, 1<<20)
	shrink(&limits.TransferChunkBytes, 128, 1<<10)
	shrink(&limits.InterestEntries, 4, 64)
	shrink(&limits.Requests, 8, 64)
	shrink(&limits.WatchBytes, 4<<10)
	limits.CheckpointInterval = r.drawDuration(100*time.Millisecond, 3*time.Second)
	limits.FloorLag = r.drawDuration(100*time.Millisecond, 2*time.Second)
	limits.OutcomeRetention = drawElement(r, limits.FloorLag+r.drawDuration(100*time.Millisecond, 2*time.Second), 24*time.Hour)
	return limits
}

func (c *config) getReplicaCount() int { return 2*c.faultTolerance + 1 }

func (c *config) changesLayout() bool {
	return slices.ContainsFunc(c.faults, func(kind *faultKind) bool { return kind.changesLayout })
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
