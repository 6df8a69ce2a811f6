package standby

import (
	"context"
	"slices"
	"strconv"
	"strings"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// promoteAgain gives a cluster that is or was a primary a new term, so that it wins against every earlier promotion, even if that has not
// fenced it yet (R3). If it has a successor or a standby, it first expires the consumers, which may have processed transactions there.
func promoteAgain(ctx context.Context, target *Cluster, layout *wire.Layout, options PromotionOptions) (*wire.Layout, error) {
	var standbyIDs []uint64
	var expired []*wire.Consumer
	err := target.runWithRole(ctx, func(tx *txn.Tx, role *wire.ClusterRole) (err error) {
		if role.GetChangeCount() != layout.ClusterRole.GetChangeCount() {
			return errRoleOutdated
		}
		expired = nil
		if standbyIDs, err = readStandbyIDs(tx); err == nil && (layout.IsFenced() || len(standbyIDs) > 0) {
			expired, err = expireOwnConsumers(tx)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	target.reportExpiredConsumers(options.Report, expired)
	promoted, err := checkServing(target.changeRole(ctx, layout, func(change *wire.ClusterRoleChange) {
		term := layout.ComputeNextTerm(0, options.StartedAt)
		if former := selectReplacedCluster(layout, standbyIDs); former != nil {
			layout.MakePrimary(change.Role, term, &wire.Succession{Former: former})
		} else {
			change.Role.Term, change.Role.IsPaused = term, false
		}
	}))
	if err != nil {
		return nil, err
	}
	// A follower stores its consumer again. After a failure, a repeated command only expires the other consumers once more.
	for _, id := range standbyIDs {
		_ = target.getFeed().DeleteConsumer(ctx, formatConsumerName(id))
	}
	return promoted, nil
}

// readStandbyIDs returns the clusters that have followed this one since its last promotion.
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
// others and the cluster's ancestors as its own, so that their clients move. It returns nil if there is none.
func selectReplacedCluster(layout *wire.Layout, standbyIDs []uint64) *wire.RemoteCluster {
	if layout.IsFenced() {
		return layout.Fence
	} else if len(standbyIDs) == 0 {
		return nil
	}
	replaced := &wire.RemoteCluster{Id: standbyIDs[0]}
	if known := layout.ClusterRole.GetSuccession().GetFormer(); slices.Contains(standbyIDs, known.GetId()) {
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
