package sim

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/snapshot"
)

func visitInOrder(ctx context.Context, count int, visit func(context.Context, int) error) (err error) {
	for index := range count {
		err = errors.Join(err, visit(ctx, index))
	}
	return err
}

func TestExportsDoNotBlockABackup(t *testing.T) {
	t.Parallel()
	configure := func(c *config) {
		configureSize(3, 1, 1)(c)
		c.takesSnapshots, c.watcherCount, c.faultPhase = false, 0, wire.SnapshotExpiry
	}
	scenario{configure: configure, script: func(s *simulation) {
		s.waitForConvergence()
		c, result := s.addClient(0), errors.New("the client has not finished")
		c.startTask(func(t *task) {
			capture := func(start string) error {
				taken, err := snapshot.New(t, snapshot.Config{Runtime: c, Start: start, ForEach: visitInOrder})
				if err != nil {
					return err
				}
				return taken.Capture(t)
			}
			exportCount := 0
			for exportCount < 20 && capture("a") == nil {
				exportCount++
			}
			if result = capture(""); exportCount != 8 {
				result = fmt.Errorf("%d exports were captured, expected 8", exportCount)
			}
		})
		s.waitUntil("the backup", wire.SnapshotExpiry*2/3, func() error { return result })
	}}.run(t)
}

func TestSnapshotExpiresUnlessRenewed(t *testing.T) {
	t.Parallel()
	configure := func(c *config) {
		configureSize(3, 1, 2)(c)
		c.takesSnapshots, c.watcherCount, c.faultPhase = false, 0, 4*wire.SnapshotExpiry
	}
	scenario{configure: configure, script: func(s *simulation) {
		c, result := s.addClient(0), errors.New("the client has not finished")
		ignoreObject := func(*wire.SnapshotObject) error { return nil }
		c.startTask(func(t *task) {
			taken, err := snapshot.New(t, snapshot.Config{Runtime: c, ForEach: visitInOrder})
			if err == nil {
				err = taken.Capture(t)
			}
			for end := s.now + wire.SnapshotExpiry + snapshot.RenewalInterval; err == nil && s.now < end; err = t.sleep(snapshot.RenewalInterval) {
				taken.Renew(t)
			}
			if err != nil {
				result = err
				return
			}
			if err := errors.Join(taken.ReadShard(t, 0, ignoreObject), t.sleep(wire.SnapshotExpiry+snapshot.RenewalInterval)); err != nil {
				result = fmt.Errorf("the renewed snapshot: %w", err)
			} else if err := taken.ReadShard(t, 1, ignoreObject); !errors.Is(err, snapshot.ErrInterrupted) {
				result = fmt.Errorf("the abandoned snapshot: got %q, expected %w", fmt.Sprint(err), snapshot.ErrInterrupted)
			} else {
				result = nil
			}
		})
		s.waitUntil("the expiry", 3*wire.SnapshotExpiry, func() error { return result })
		for p := range s.allProcesses {
			if count := p.node.GetStatus().Gauges["snapshots"]; count != 0 {
				s.failf("%v still has %d snapshots", p, count)
			}
		}
	}}.run(t)
}

func TestSnapshotSurvivesLeadershipTransfers(t *testing.T) {
	t.Parallel()
	configure := func(c *config) {
		configureSize(3, 1, 4)(c)
		c.takesSnapshots, c.limits.LogBytes = true, 16<<20 // a replica that lags must not need a checkpoint
	}
	scenario{configure: configure, counters: []string{"handovers", "sim_snapshots"}, script: func(s *simulation) {
		for end := s.now + s.config.faultPhase; s.now < end; {
			p := s.waitForLeader(uint32(s.random.IntN(s.config.shardCount)))
			for _, isDegraded := range []bool{true, false} {
				p.handleInput(localSource, func() { p.node.SetDegraded(isDegraded) })
				s.runFor(40 * time.Millisecond)
			}
		}
		if count := s.counters["sim_snapshots_interrupted"]; count > 0 {
			s.failf("%d snapshots were interrupted", count)
		}
	}}.run(t)
}
