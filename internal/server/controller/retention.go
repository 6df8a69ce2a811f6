package controller

import (
	"context"
	"fmt"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/shardview"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// setChangeRetention commits the limits of the change log, and returns once every server that answers has saved the layout.
func (c *Controller) setChangeRetention(ctx context.Context, expectedCount *uint64, retention *wire.ChangeRetention) (*wire.Layout, error) {
	if retention.MaxAgeMs == 0 && retention.MaxBytes == 0 {
		retention = nil
	} else if err := retention.CheckLimits(); err != nil {
		return nil, err
	}
	layout, err := c.editForOperator(ctx, expectedCount, func(layout *wire.Layout) error {
		if !layout.HasVersion(wire.Version2) {
			return fmt.Errorf("the change feed needs cluster version %d; upgrade every server first", wire.Version2)
		}
		layout.ChangeRetention = retention
		return nil
	})
	if err == nil {
		c.callAll(ctx, layout, &wire.AdminRequest{MergeLayout: layout})
	}
	return layout, err
}

// isCopyingChanges reports whether a replica still lacks retained changes. A drained server may have their only copy.
func (o *observation) isCopyingChanges() bool {
	for _, report := range o.reports {
		if report.Status.GetGauges()[wire.ChangeGapsGauge] > 0 {
			return true
		}
	}
	return false
}

// checkChangeLogs fails if forgotten may have the last copy of a retained change. It passes while a shard has no leader,
// since that shard may be waiting for forgotten.
func checkChangeLogs(forgotten *wire.ServerInfo, shards []shardview.Shard) error {
	if slices.ContainsFunc(shards, func(shard shardview.Shard) bool { return shard.Leader == 0 }) {
		return nil
	}
	for number, shard := range shards {
		if !shard.HasCompleteChangeLogWithout(forgotten.Id) {
			return fmt.Errorf("%s may have the last complete change log of shard %d: start it again, with an empty data directory "+
				"if its disk is lost, and wait until no replica is copying changes", forgotten.Name, number)
		}
	}
	return nil
}
