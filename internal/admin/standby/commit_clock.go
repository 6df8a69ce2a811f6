package standby

import (
	"context"
	"fmt"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/committime"
	"github.com/dalmoor-freight/qgraph/internal/base/feedcursor"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

const (
	// clockKey has an empty object. Its commit tells a session the cluster's commit time.
	clockKey = keyspace.StandbyPrefix + "clock"
	// minClockLead exceeds the interval of a follower's commits, so that the next window needs no further jump.
	minClockLead = 2 * time.Second
)

// raiseCommitClock makes the later commits of this session exceed the time of primaryCursor. So a copied object has a version
// of at least the primary's, and the standby's own cursors follow primaryCursor (H13). It does nothing below wire.Version4.
func (s controlStore) raiseCommitClock(ctx context.Context, primaryCursor string) error {
	cursor, _, err := feedcursor.Parse(primaryCursor)
	if err != nil {
		return err
	}
	for s.Engine.GetClientTime(s.ID) <= max(cursor.Time, committime.FirstSuccessorTime) {
		layout, err := s.fetchLayout(ctx)
		if err != nil || !layout.HasVersion(wire.Version4) {
			return err
		}
		floor := max(committime.ComputeFloor(uint64(max(time.Now().UnixMilli(), 0))), committime.ToMicroseconds(committime.Add(cursor.Time, minClockLead)))
		if _, err := s.callAdmin(ctx, &wire.AdminRequest{RaiseCommitClock: floor}); err != nil {
			return fmt.Errorf("raise the commit clock of cluster %016x: %w", s.ID, err)
		}
		if err := s.runAsOwner(ctx, func(tx *txn.Tx) error { return tx.Put(clockKey, nil) }); err != nil {
			return err
		}
	}
	return nil
}

// checkCommitClockSupport fails for a standby whose cursors and versions would be lower than its primary's.
func checkCommitClockSupport(layout *wire.Layout) error {
	if layout.HasVersion(wire.Version4) {
		return nil
	}
	return fmt.Errorf("cursors and versions of cluster %016x may be lower than its primary's until it has cluster version %d; upgrade all its servers",
		layout.ClusterId, wire.Version4)
}
