package standby

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// promoteAgain gives a cluster that is or was a primary a new term, so that it wins against every earlier promotion, even if that has not
// fenced it yet (R3). It first expires the consumers, which may have processed transactions of a successor that it has never heard of.
func promoteAgain(ctx context.Context, target *Cluster, layout *wire.Layout, options PromotionOptions) (*wire.Layout, error) {
	if !layout.HasVersion(wire.Version3) { // its servers would refuse the term, but not the expiry
		return nil, fmt.Errorf("a promotion needs cluster version %d; upgrade every server first", wire.Version3)
	}
	var standbyIDs []uint64
	var expired []*wire.Consumer
	err := target.runWithRole(ctx, func(tx *txn.Tx, role *wire.ClusterRole) (err error) {
		if role.GetChangeCount() != layout.ClusterRole.GetChangeCount() {
			return errRoleOutdated
		}
		if standbyIDs, err = readStandbyIDs(tx); err == nil {
			expired, err = expireOwnConsumers(tx)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	target.reportExpiredConsumers(options.Report, expired)
	return checkServing(target.changeRole(ctx, layout, func(change *wire.ClusterRoleChange) {
		term := layout.ComputeNextTerm(0, options.StartedAt)
		if former := selectReplacedCluster(layout, standbyIDs); former != nil {
			layout.MakePrimary(change.Role, term, &wire.Succession{Former: former})
		} else {
			change.Role.Term, change.Role.IsPaused = term, false
		}
	}))
}

// readStandbyIDs returns the clusters that have followed this one since it was last a standby.
func readStandbyIDs(tx *txn.Tx) (ids []uint64, _ error) {
	table, err := readConsumerTable(tx, keyspace.ConsumerTableKey)
	for _, consumer := range table.GetConsumers() {
		digits, hasPrefix := strings.CutPrefix(consumer.Name, consumerNamePrefix)
		if id, err := strconv.ParseUint(digits, 16, 64); err == nil && hasPrefix && consumer.IsBackup {
			ids = append(ids, id)
		}
	}
	return ids, err
}

// selectReplacedCluster returns the successor of the cluster of layout. If that is not fenced, it returns one of standbyIDs, with the
// others and the cluster's ancestors as its own, so that their clients move. The primary before a planned switch counts as a standby.
// It returns nil if there is none, so that a repeated command keeps the cursor of its loss.
func selectReplacedCluster(layout *wire.Layout, standbyIDs []uint64) *wire.RemoteCluster {
	if layout.IsFenced() {
		return layout.Fence
	}
	last := layout.ClusterRole.GetSuccession()
	if last.GetFirstCursor() != "" {
		standbyIDs = append(standbyIDs, last.Former.Id)
	}
	if len(standbyIDs) == 0 {
		return nil
	}
	replaced := &wire.RemoteCluster{Id: standbyIDs[0]}
	if known := last.GetFormer(); slices.Contains(standbyIDs, known.GetId()) {
		replaced = &wire.RemoteCluster{Id: known.Id, Addresses: known.Addresses, FaultTolerance: known.FaultTolerance}
	}
	ids := slices.Concat(standbyIDs, layout.DescribeAsRemote().AncestorIds)
	for index, id := range ids {
		if id != replaced.Id && slices.Index(ids, id) == index {
			replaced.AncestorIds = append(replaced.AncestorIds, id)
		}
	}
	return replaced
}
