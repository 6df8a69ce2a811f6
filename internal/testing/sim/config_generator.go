package sim

import (
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/testing/mixedload"
)

// generatorConfig is the part of a config that only the runs of the generator draw. Its zero value disables all of it.
type generatorConfig struct {
	mixedLoad mixedload.Config
	// yieldProbability is the probability of a delay after one statement of a transaction function.
	yieldProbability float64
	// alignsBursts makes all workers start their bursts together, which queues them on the hot objects.
	alignsBursts bool
	// extraWorkerCount is added to the workers of each client, so that their transactions form batches.
	extraWorkerCount int
	// sendsDeadlines lets clients tell the queues of hot objects their timeouts.
	sendsDeadlines bool
	// restartsCalls makes a quarter of the calls end their runs at reads, as when the sandbox has few free instances.
	restartsCalls bool
	checksMemory  bool
	// usesPrincipalPrefix gives clients the idempotency prefix that a server would.
	usesPrincipalPrefix bool
	// reusesCounters enables counterCopies.
	reusesCounters bool
	// progressPhase is how long transactions keep starting under lasting faults; see checkProgress.
	progressPhase time.Duration
}

// generatorFaultKinds are drawn in addition to faultKinds. A new kind here leaves the scenarios' seeds as they are.
var generatorFaultKinds = []*faultKind{
	{name: "clean_restart", weight: 3, inject: (*simulation).injectCleanRestart},
	{name: "clean_copy", weight: 2, inject: (*simulation).injectCleanCopy},
	damagedBlockFault,
	{name: "client_pause", weight: 1, inject: (*simulation).injectClientPause},
	stalledAttemptFault,
	commandsFaultKind,
}

// enableGenerator selects the mixed workload, and draws its sizes, its pace and its further faults.
func (c *config) enableGenerator(r random) {
	c.newWorkload, c.sendsDeadlines, c.checksMemory = newMixedWorkload, true, true
	c.usesPrincipalPrefix = true
	c.limits.LiveSpareEntries = 0                                              // the workload's ranges are short
	c.limits.WatchBytes = max(c.limits.WatchBytes, 24<<10)                     // holds the keys of three wide watches
	c.limits.OutcomeRetention = min(c.limits.OutcomeRetention, 40*time.Second) // ends in checkMemoryIsReleased
	if c.watcherCount > 1 {
		c.limits.LiveStarvationTimeout = 0
	}
	c.maxBurstLength = drawElement(r, 5, 5, 20)
	c.alignsBursts = r.drawBool(0.6)
	c.clientCount += drawElement(r, 0, 0, 4)
	c.yieldProbability = drawElement(r, 0, 0, 0.05, 0.3)
	c.faults = append(c.faults, drawFaultKinds(r, generatorFaultKinds, 0.4)...)
	if r.drawBool(0.25) { // a fault of several steps often completes only if no other disturbs it
		c.faults = []*faultKind{drawElement(r, stalledAttemptFault, drawElement(r, c.faults...))}
		c.faultPhase = max(c.faultPhase, 5*time.Second)
		// The transactions around a stalled attempt must use what it has locked.
		c.mixedLoad.FocusesOnFeature = c.faults[0] == stalledAttemptFault
	}
	if r.drawBool(0.15) || c.faultTolerance > 1 && r.drawBool(0.5) { // two lasting faults can interact
		c.progressPhase = r.drawDuration(500*time.Millisecond, 3*time.Second)
	}
	c.reusesCounters = r.drawBool(0.7)
	switch percentile := r.IntN(100); {
	case percentile < 2:
		c.widenCluster(r)
	case percentile < 4:
		c.enlargeObjects(keyspace.MaxObjectBytes)
	case percentile < 16:
		// Reads over 8 KiB are paced, and refusals and commits over 64 KiB take other paths.
		c.enlargeObjects(drawElement(r, 200, 9<<10, 70<<10))
	case percentile >= 94:
		c.addShards(r)
	}
	if r.drawBool(0.4) {
		c.clientCount, c.extraWorkerCount, c.alignsBursts = 1+r.IntN(3), 3+r.IntN(8), true
	}
	if c.mixedLoad.FocusesOnFeature && c.faultTolerance == 1 && c.shardCount == 3 {
		c.focusOnStalledDeletions()
	}
}

// focusOnStalledDeletions follows enableGenerator. New leaders then inherit deletions again and again, while random
// transactions read, create and delete the other keys of the same deletion bucket.
func (c *config) focusOnStalledDeletions() {
	c.faults, c.faultPhase = []*faultKind{stalledAttemptFault}, max(c.faultPhase, 10*time.Second)
	c.mixedLoad.FocusesOnFeature, c.mixedLoad.FocusesOnExistence = true, true
}

// widenCluster makes reads span the 16 servers from which ballot confirmations are deferred.
func (c *config) widenCluster(r random) {
	c.serverCount = 17 + r.IntN(4)
	c.shardCount, c.usesRealPlacement = c.serverCount+r.IntN(8), true
	c.mixedLoad.CoversAllShards = true
	c.transactionCount /= 2
}

// addShards gives each server several shards to lead, so that commands cause plans with chains of leadership transfers.
func (c *config) addShards(r random) {
	c.shardCount, c.usesRealPlacement = 12+r.IntN(21), true
	c.faults = append(c.faults, commandsFaultKind, commandsFaultKind)
	c.transactionCount /= 2
}

// enlargeObjects uses sizes up to the limits, and raises those limits of the servers that objects of maxValueBytes
// would exceed for longer than the liveness timeout.
func (c *config) enlargeObjects(maxValueBytes int) {
	c.mixedLoad.MaxValueBytes, c.mixedLoad.UsesSizeLimits = maxValueBytes, true
	// As on a real server, some votes of one transaction must not fill the log's backlog and refuse its other votes.
	c.limits.UnsyncedLogBytes = max(c.limits.UnsyncedLogBytes, 16*maxValueBytes)
	c.limits.WatchBytes = max(c.limits.WatchBytes, 256*keyspace.MaxKeyBytes)
	c.transactionCount /= 2
}
