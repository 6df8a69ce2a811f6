// Package nodestate holds what every protocol component of one server process shares: its identity,
// the time, a seeded random source, the layout and the event counters.
package nodestate

import (
	"math/rand/v2"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/committime"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/scheduler"
)

// State is shared by the components of one node.
type State struct {
	Server        uint32
	Incarnation   uint64
	Layout        *wire.Layout
	Counters      Counters
	CommitLatency wire.LatencyHistogram
	// MetadataVersion is that of the server's copy of the metadata, and ChangeRetention is what that or Layout has.
	// Both may be outdated.
	MetadataVersion uint64
	ChangeRetention *wire.ChangeRetention // nil if no changes are retained
	// Now is the local monotonic time. It is positive, so zero can stand for "never".
	Now time.Duration
	// WallTimeOffset is the Unix time at which Now was 0. It only labels changes: no rule depends on it.
	WallTimeOffset time.Duration
	// CommitClock assigns the times of votes.
	CommitClock committime.Clock
	// Scheduler decides when background work runs.
	Scheduler *scheduler.Scheduler

	clusterTimeOffset int64
	clocks            clockMonitor
	random            *rand.Rand
	lastID            uint64

	// RecentSyncLatency is the time that the log's syncs take, including one that is still running.
	RecentSyncLatency time.Duration
}

// NewState returns the state of a process. The incarnation seeds its random source.
func NewState(server uint32, incarnation uint64, layout *wire.Layout) *State {
	random := rand.New(rand.NewPCG(incarnation, uint64(server)))
	s := &State{Server: server, Incarnation: incarnation, Now: 1, random: random, lastID: random.Uint64() >> 1}
	s.Scheduler = scheduler.New()
	s.SetLayout(layout)
	return s
}

// AdvanceCommitClock returns a time that exceeds all that the process knows.
func (s *State) AdvanceCommitClock() committime.Time {
	return s.CommitClock.Advance(s.GetCommitClockBase())
}

// GetCommitClockBase returns the microsecond with which to compare a commit time or a version.
func (s *State) GetCommitClockBase() uint64 { return s.Layout.ToCommitClockBase(s.GetClusterTime()) }

// SetLayout also takes the last jump of the commit clock (H13).
func (s *State) SetLayout(layout *wire.Layout) {
	if s.Layout = layout; len(layout.GetCommitClockJumps()) > 0 {
		last := layout.CommitClockJumps[len(layout.CommitClockJumps)-1]
		s.ObserveClusterTime(last.ClusterTime)
		s.CommitClock.Observe(committime.FromMicroseconds(last.CommitTime))
	}
}

// GetClusterTime returns the microseconds that the cluster has run. It follows the monotonic clock
// and the highest time heard from any server, so a change of a wall clock has no effect.
func (s *State) GetClusterTime() uint64 { return uint64(s.clusterTimeOffset + s.Now.Microseconds()) }

// GetWallTime returns a positive Unix time in microseconds.
func (s *State) GetWallTime() int64 { return max((s.WallTimeOffset + s.Now).Microseconds(), 1) }

// ObserveClusterTime raises the cluster time to at least observed.
func (s *State) ObserveClusterTime(observed uint64) {
	s.clusterTimeOffset = max(s.clusterTimeOffset, int64(observed)-s.Now.Microseconds())
}

// DrawID returns a nonzero ID for a request or coordinator run. IDs count up from a random start,
// so those of different processes do not collide.
func (s *State) DrawID() uint64 {
	s.lastID++
	return s.lastID
}

// AddJitter returns a random duration in [duration, 1.5 * duration].
func (s *State) AddJitter(duration time.Duration) time.Duration {
	return duration + time.Duration(s.random.Int64N(int64(duration)/2+1))
}

// NewCopy returns the state of the executor with the given index, which has its own counters, IDs and
// random source.
func (s *State) NewCopy(index int) *State {
	copied := NewState(s.Server, s.Incarnation+uint64(index)+1, s.Layout)
	copied.Incarnation, copied.Scheduler = s.Incarnation, s.Scheduler
	return copied
}

// UpdateCopy brings a copy up to date with original.
func (s *State) UpdateCopy(original *State) {
	s.Layout, s.Now, s.clusterTimeOffset, s.RecentSyncLatency = original.Layout, original.Now, original.clusterTimeOffset, original.RecentSyncLatency
	s.CommitClock, s.MetadataVersion, s.ChangeRetention = original.CommitClock, original.MetadataVersion, original.ChangeRetention
}
