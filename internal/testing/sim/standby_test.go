package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

// giveLayout gives layout to one server, and waits until all have a layout that isExpected.
func (s *simulation) giveLayout(layout *wire.Layout, isExpected func(*wire.Layout) bool) {
	s.layout = layout
	p := drawElement(s.random, s.servers...).processes[0]
	p.handleInput(localSource, func() { p.node.MergeLayout(layout) })
	s.runFor(3 * time.Second)
	if slices.ContainsFunc(s.servers, func(v *server) bool { return !isExpected(v.processes[0].node.GetLayout()) }) {
		s.failf("a server lacks the role %v or the fence %v", layout.ClusterRole, layout.Fence)
	}
}

// The simulator closes no session, so the leaders alone must refuse the commits (R1).
func TestPausedOrFencedClusterCommitsNothing(t *testing.T) {
	t.Parallel()
	scenario{configure: configureSize(5, 1, 8), script: func(s *simulation) {
		s.isInjectingFaults = false
		s.expectCommit(nil, time.Second, s.listShards()...)
		changeLayout := func(edit func(*wire.Layout), isExpected func(*wire.Layout) bool) {
			layout := s.layout.CloneVT()
			edit(layout)
			s.giveLayout(layout, isExpected)
		}
		expectRefusal := func() {
			if s.runTransaction(s.servers, time.Second, func(tx *txn.Tx) error { return tx.Put(s.findKey(0), []byte("refused")) }) == nil {
				s.failf("a commit succeeded with the role %v and the fence %v", s.layout.ClusterRole, s.layout.Fence)
			}
		}
		changeLayout(func(l *wire.Layout) { l.Version, l.ClusterRole = l.Version+1, &wire.ClusterRole{IsPaused: true} }, (*wire.Layout).IsFrozen)
		expectRefusal()

		// A fence comes without a new version, and outlasts one that was made without it (R3).
		changeLayout(func(l *wire.Layout) { l.Fence = &wire.RemoteCluster{Id: 7, Term: 1} }, (*wire.Layout).IsFenced)
		changeLayout(func(l *wire.Layout) { l.Version, l.ClusterRole, l.Fence = l.Version+1, nil, nil },
			func(l *wire.Layout) bool { return l.IsFenced() && l.ClusterRole == nil })
		expectRefusal()

		changeLayout(func(l *wire.Layout) { l.Version, l.ClusterRole = l.Version+1, &wire.ClusterRole{Term: 2} },
			func(l *wire.Layout) bool { return !l.RefusesWrites() })
		s.expectCommit(nil, 3*time.Second, s.listShards()...)
	}}.run(t)
}

// The command of a planned switch is killed after its pause, which should last 15 s at most. In the control, it resumes the writes.
func TestPauseOfAnAbandonedSwitchEnds(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, checkAfterControl(t, func(isAbandoned bool) error {
		c := startControlledCluster(5, 2, time.Hour)
		defer c.stopTasks()
		c.runLong(2 * time.Second)
		changeRole := func(role *wire.ClusterRole) {
			c.sendCommand(0, &wire.AdminRequest{ChangeClusterRole: &wire.ClusterRoleChange{Role: role}})
			if c.runLong(2 * time.Second); c.layout.RefusesWrites() != role.IsPaused {
				t.Fatalf("the cluster has the role %v, expected %v", c.layout.ClusterRole, role)
			}
		}
		if changeRole(&wire.ClusterRole{RequestId: 1, IsPaused: true}); !isAbandoned {
			changeRole(&wire.ClusterRole{RequestId: 2, ChangeCount: 1})
		}
		c.runLong(time.Minute)
		return c.runTransaction(nil, hotTimeout, c.putValue("resumed", 0))
	}))
}
