package standby

import (
	"context"
	"errors"
	"fmt"

	"github.com/dalmoor-freight/qgraph/internal/admin/backup"
	"github.com/dalmoor-freight/qgraph/internal/base/index"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// PromotionOptions say what a promotion may give up.
type PromotionOptions struct {
	// AcceptsLoss promotes without the other cluster.
	AcceptsLoss bool
	// ExpiresConsumers lets a planned switch go on although consumers have transactions left.
	ExpiresConsumers bool
	// Report gets events for the operator.
	Report func(message string)
}

// HasRole reports whether Promote applies to the cluster of layout.
func HasRole(layout *wire.Layout) bool {
	return layout.ClusterRole.GetChangeCount() > 0 && !layout.IsUnpromotedCopy() || layout.IsStandby() || layout.IsFrozen()
}

// Promote makes target a primary that accepts writes, and returns its layout. It may be repeated.
func Promote(ctx context.Context, target *Cluster, options PromotionOptions) (*wire.Layout, error) {
	layout, err := target.fetchLayout(ctx)
	switch {
	case err != nil:
		return nil, err
	case layout.IsStandby():
		return promoteStandby(ctx, target, layout, options)
	case layout.IsFenced() && !options.AcceptsLoss:
		return nil, fmt.Errorf("%s; only if that cluster is lost, add --accept-loss, which gives up all that it has committed", layout.DescribeRefusal())
	case layout.IsFenced():
		return target.changeRole(ctx, layout, func(change *wire.ClusterRoleChange) {
			raiseTerm(layout, change.Role, &wire.Succession{Former: layout.Fence})
		})
	case layout.IsFrozen():
		options.Report("cancelling the switch to the standby")
		return target.changeRole(ctx, layout, func(change *wire.ClusterRoleChange) { change.Role.IsPaused = false })
	}
	return layout, nil
}

// computeNextTerm returns a term above primaryTerm, and above all that layout has (R3).
func computeNextTerm(layout *wire.Layout, primaryTerm uint64) uint64 {
	return max(layout.ClusterRole.GetTerm(), layout.Fence.GetTerm(), primaryTerm) + 1
}

func raiseTerm(layout *wire.Layout, role *wire.ClusterRole, succession *wire.Succession) {
	role.Term, role.IsPaused, role.Pairing, role.Succession = computeNextTerm(layout, succession.Former.Term), false, nil, succession
}

func promoteStandby(ctx context.Context, target *Cluster, layout *wire.Layout, options PromotionOptions) (*wire.Layout, error) {
	store := controlStore{Cluster: target, pairing: layout.ClusterRole.Pairing, owner: target.DrawRandom() | 1}
	stored, _, err := store.fetchState(ctx)
	switch {
	case err != nil:
		return nil, err
	case stored.Phase != phaseFollowing && stored.Phase != phaseSealed && store.pairing.FirstCursor == "":
		return nil, errors.New("the standby is not seeded yet, so it holds no state of its primary; `qgraph standby follow` seeds it")
	case stored.Phase != phaseSealed && !options.AcceptsLoss:
		err = (&plannedSwitch{store: store, layout: layout, options: options}).run(ctx)
	case !options.AcceptsLoss && stored.Promotion.IsLossless:
		err = store.confirmHandover(ctx, stored.Handover)
	}
	if err == nil {
		stored, err = store.sealStandby(ctx, !options.AcceptsLoss)
	}
	if err == nil && stored.Promotion.IsLossless {
		stored, err = store.checkHandover(ctx, stored, options.AcceptsLoss)
	}
	if err == nil && stored.Promotion.FirstCursor == "" {
		stored, err = store.prepareToServe(ctx, stored, options.Report)
	}
	if err != nil {
		return nil, err
	}
	layout, err = target.changePairedRole(ctx, layout, func(current *wire.Layout, role *wire.ClusterRole) {
		succession := &wire.Succession{Former: role.Pairing.Primary, LastCursor: stored.Promotion.LastCursor, CurrentAtMs: stored.Promotion.CurrentAtMs}
		if raiseTerm(current, role, succession); stored.Promotion.IsLossless {
			role.Term, succession.Former.Term = stored.Handover.FenceTerm, stored.Handover.PrimaryTerm
			succession.FirstCursor, succession.IsFenced = stored.Promotion.FirstCursor, true
		}
	})
	if err == nil && layout.IsFenced() {
		return nil, fmt.Errorf("another promotion has overtaken this one: %s", layout.DescribeRefusal())
	}
	return layout, err
}

// confirmHandover asks the primary of an interrupted switch for its term, because the fence of a later promotion may not have arrived.
func (s controlStore) confirmHandover(ctx context.Context, found *handover) error {
	primary, layout, err := s.connectPrimary(ctx)
	if err != nil {
		return err
	}
	defer primary.Close()
	if layout.ClusterRole.GetTerm() > found.FenceTerm {
		return newOutdatedHandoverError(primary.ID)
	}
	return nil
}

func newOutdatedHandoverError(primaryID uint64) error {
	return fmt.Errorf("cluster %016x has been promoted again since the switch fenced it, so this cluster may lack its commits; "+
		"`qgraph standby init --discard-data` seeds this one again; only if that cluster is lost, add --accept-loss", primaryID)
}

// checkHandover refuses a lossless promotion if the primary has been promoted again since its fence. With acceptsLoss the primary
// has not been asked, so the promotion becomes an unplanned one, which reports a possible loss and fences the primary again.
func (s controlStore) checkHandover(ctx context.Context, stored control, acceptsLoss bool) (control, error) {
	layout, err := s.fetchLayout(ctx)
	if err != nil {
		return stored, err
	}
	switch isOutdated := layout.Fence.GetTerm() > stored.Handover.FenceTerm; {
	case isOutdated && acceptsLoss:
		stored.Promotion = &promotion{CurrentAtMs: stored.Promotion.CurrentAtMs}
	case isOutdated:
		return stored, newOutdatedHandoverError(layout.Fence.Id)
	case acceptsLoss: // FirstCursor stays, because a concurrent promotion may serve by now, and prepareToServe must not run again
		stored.Promotion.IsLossless = false
	default:
		return stored, nil
	}
	return stored, s.editControl(ctx, func(_ *txn.Tx, edited *control) error {
		edited.Promotion = stored.Promotion
		return nil
	})
}

// sealStandby ends the following. The first call decides whether the promotion is lossless.
func (s controlStore) sealStandby(ctx context.Context, isLossless bool) (control, error) {
	// A former primary that no follower has started with is at the cut of Pairing.FirstCursor.
	stored, err := s.takeOver(ctx, func(*txn.Tx, *control) error { return nil })
	if err == nil && stored.Phase == phaseStarting {
		applier := s.newApplier()
		if _, err = applier.Recover(ctx); err == nil {
			_, err = (&replicator{store: s}).finishStart(ctx, applier, "")
		}
	}
	if err != nil {
		return stored, err
	}
	return s.takeOver(ctx, func(tx *txn.Tx, stored *control) error {
		progress, err := readProgress(tx)
		if err != nil || stored.Phase == phaseSealed {
			return err
		}
		if stored.Phase, stored.Promotion = phaseSealed, (&promotion{IsLossless: isLossless}); progress.PairingId == s.pairing.Id {
			stored.Promotion.CurrentAtMs = progress.CurrentAtMs
		}
		return nil
	})
}

// prepareToServe completes the last cut, and gives a sealed standby its own indexes, schemas, feed and consumers.
func (s controlStore) prepareToServe(ctx context.Context, stored control, report func(string)) (control, error) {
	lastCursor, err := s.newApplier().Recover(ctx)
	if err == nil {
		err = s.completeIndexes(ctx, report)
	}
	if err == nil {
		err = s.enforceSchemas(ctx)
	}
	if err != nil {
		return stored, err
	}
	firstCursor, err := s.startOwnFeed(ctx)
	if err != nil {
		return stored, fmt.Errorf("start the standby's change feed: %w", err)
	}
	var completeNames []string
	if stored.Promotion.IsLossless {
		completeNames = stored.Handover.CompleteConsumers
	}
	stored.Promotion.LastCursor, stored.Promotion.FirstCursor = lastCursor, firstCursor
	var expired []*wire.Consumer
	err = s.editControl(ctx, func(tx *txn.Tx, edited *control) (err error) {
		edited.Promotion = stored.Promotion
		expired, err = adoptConsumers(tx, completeNames, firstCursor)
		return err
	})
	if err == nil && len(expired) > 0 {
		report(backup.DescribeExpiredConsumers("these", expired))
	}
	return stored, err
}

// completeIndexes waits only for unique indexes. A write could make the build of such an index fail.
func (s controlStore) completeIndexes(ctx context.Context, report func(string)) error {
	var statuses []*wire.IndexStatus
	for range 2 { // the first build may have begun before the last cut was complete
		err := s.declareIndexes(ctx, index.Registry.ListDeclared)
		if err == nil {
			statuses, err = s.waitForIndexes(ctx, func(status *wire.IndexStatus) bool {
				return status.Definition.IsUnique && status.State == wire.IndexState_INDEX_STATE_BUILDING
			})
		}
		if err != nil {
			return fmt.Errorf("complete the indexes: %w", err)
		}
	}
	for _, status := range statuses {
		if status.State != wire.IndexState_INDEX_STATE_READY {
			report(fmt.Sprintf("warning: index %q is not ready yet; `qgraph index list` shows its state", status.Definition.Name))
		}
	}
	return nil
}

// ForgetFormerPrimary ends the attempts to fence the cluster that target has replaced, and returns that cluster's ID.
func ForgetFormerPrimary(ctx context.Context, target *Cluster) (uint64, error) {
	layout, err := target.fetchLayout(ctx)
	if err != nil {
		return 0, err
	}
	former := layout.ClusterRole.GetSuccession().GetFormer()
	if former == nil {
		return 0, fmt.Errorf("cluster %016x has replaced no primary", target.ID)
	}
	_, err = target.changeRole(ctx, layout, func(change *wire.ClusterRoleChange) { change.Role.Succession.IsFenced = true })
	return former.Id, err
}
