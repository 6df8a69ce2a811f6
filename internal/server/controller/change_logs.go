package controller

import (
	"fmt"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/shardview"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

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
