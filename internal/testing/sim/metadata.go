package sim

import (
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/metadata"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// metadataDistribution stands for package metadatacache: each server gets the last committed metadata after a delay.
type metadataDistribution struct {
	committed *wire.Metadata
	// staleServers get none.
	staleServers []*server
}

// metadataCache implements node.MetadataCache.
type metadataCache struct{ disk *disk }

func (c metadataCache) Get() *wire.Metadata { return c.disk.metadata }

func (metadataCache) ObserveVersion(uint32, uint64) {}

func (p *process) fetchMetadata() {
	s := p.simulation
	fetched := s.metadata.committed
	if p.isFetchingMetadata || p.disk.metadata.GetVersion() >= fetched.GetVersion() || slices.Contains(s.metadata.staleServers, p.server) {
		return
	}
	delay := s.random.drawAround(4 * s.config.networkLatency)
	if s.isInjectingFaults && s.random.drawBool(0.3) {
		delay += s.drawFaultDuration()
	}
	p.isFetchingMetadata = true
	s.runAfter(delay, func() {
		p.handleInput(localSource, func() { p.disk.metadata, p.isFetchingMetadata = fetched, false })
	})
}

// commitRetention repeats a transaction that stores retention, which may be nil, until that succeeds or t is stopped.
func (s *simulation) commitRetention(c *client, t *task, retention *wire.ChangeRetention) {
	s.expiry.beginPeriod(retention)
	for !t.isStopped {
		t.deadline = never
		condition := &wire.MetadataCondition{ExpectedVersion: s.metadata.committed.GetVersion(), RequestId: uint64(len(s.expiry.periods))}
		updated, err := metadata.Update(t, c.engine, condition, func(_ *txn.Tx, draft *wire.Metadata) error {
			draft.SetChangeRetention(retention)
			return nil
		})
		if err == nil {
			s.metadata.committed = updated
			s.endRetentionPeriods()
			return
		}
		s.checkClientError(err)
		_ = t.sleep(pollInterval) // the loop checks isStopped
	}
}

// setRetention runs commitRetention to its end.
func (s *simulation) setRetention(retention *wire.ChangeRetention) {
	c := s.addClient(0)
	s.feedTasks = append(s.feedTasks, c.startTask(func(t *task) { s.commitRetention(c, t, retention) }))
	s.waitForFeedTasks("a change of the retention")
}
