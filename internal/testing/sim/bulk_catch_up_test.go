package sim

import (
	"cmp"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/protocol/node"
)

// countLaggingReplicas returns the number of shards whose leader has to send lagging a checkpoint.
func (s *simulation) countLaggingReplicas(lagging *server) (count int) {
	for p := range s.allProcesses {
		for _, replica := range p.getStatus().Replicas {
			for _, voter := range replica.LaggingVoters {
				if voter == lagging.id {
					count++
				}
			}
		}
	}
	return count
}

// startImport commits batches of blind writes until stop is called, and counts the batches that commit.
func (s *simulation) startImport(sessionServers []*server) (batchCount *int, stop func()) {
	const workerCount, batchSize, keyCount, valueBytes = 12, 64, 1536, 100
	batchCount, isStopped := new(int), false
	for worker := range workerCount {
		loader := s.addClient(0)
		loader.sessionServers = []*server{sessionServers[worker%len(sessionServers)]}
		s.startTask(func(t *task) {
			for first := 0; !isStopped && !t.isStopped; first += batchSize {
				err := loader.engine.Run(t, txn.Options{IsBackground: true}, func(tx *txn.Tx) (err error) {
					for index := range batchSize {
						err = cmp.Or(err, tx.Put(fmt.Sprint(worker, "/", (first+index)%(keyCount/workerCount)), make([]byte, valueBytes)))
					}
					return err
				})
				if err == nil {
					*batchCount++
				} else {
					_ = t.sleep(10 * time.Millisecond) // a stopped task ends its loop
				}
			}
		})
	}
	return batchCount, func() { isStopped = true }
}

// The server's disk is stalled at first, so that its catch-up lasts long enough to measure the import's rate.
func TestImportYieldsToALaggingServerWhichIsUnready(t *testing.T) {
	t.Parallel()
	runSeeds(t, 2, func(seed uint64, trace io.Writer) Result {
		s := newQuietSimulation(seed, trace, 8)
		// Foreground work would limit the import too.
		s.config.clientCount, s.config.watcherCount, s.config.takesSnapshots = 0, 0, false
		s.config.limits.LogBytes, s.config.limits.MovesPerSecond = 2<<20, 0
		return s.runScript(s.checkImportBesideALaggingServer)
	})
}

func (s *simulation) checkImportBesideALaggingServer() {
	s.waitForConvergence()
	lagging := s.servers[2]
	batchCount, stopImport := s.startImport(s.servers[:2])
	defer stopImport()
	measureRate := func() int {
		*batchCount = 0
		s.runFor(500 * time.Millisecond)
		return 2 * *batchCount
	}
	s.runFor(time.Second)
	s.partitionServers(s.servers[2:], false, time.Second)
	lagging.diskStalledUntil = s.now + 2500*time.Millisecond
	s.runFor(1800 * time.Millisecond)
	rate, status := measureRate(), lagging.processes[0].getStatus()
	if s.countLaggingReplicas(lagging) == 0 {
		s.failf("no replica needs a checkpoint")
	}
	if status.Ready || status.Gauges[node.LaggingVoterGauge] == 0 {
		s.failf("a server that needs checkpoints reports ready=%t and no lagging voter", status.Ready)
	}
	s.waitUntil("the catch-up", 5*time.Second, func() error {
		if count := s.countLaggingReplicas(lagging); count > 0 || !lagging.processes[0].getStatus().Ready {
			return fmt.Errorf("%d replicas need a checkpoint", count)
		}
		return nil
	})
	s.runFor(time.Second)
	if finalRate := measureRate(); rate == 0 || rate > finalRate/3 {
		s.failf("the import commits %d batches a second during the catch-up, expected 1 to a third of the later %d", rate, finalRate)
	}
}
