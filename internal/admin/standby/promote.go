package standby

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/admin/backup"
	"github.com/dalmoor-freight/qgraph/internal/base/index"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

var errLossNotAccepted = errors.New("a promotion with --accept-loss has sealed the standby, so it lacks all that its primary has committed since")

// PromotionOptions say what a promotion may give up.
type PromotionOptions struct {
	// AcceptsLoss promotes without the other cluster.
	AcceptsLoss bool
	// ExpiresConsumers lets a planned switch go on although consumers have transactions left.
	ExpiresConsumers bool
	// StartedAt is when the operator has asked for the promotion. It orders promotions that do not know of each other.
	StartedAt time.Time
	// Report gets events for the operator.
	Report func(message string)
}

// AppliesTo reports whether Promote with o applies to the cluster of layout.
func (o PromotionOptions) AppliesTo(layout *wire.Layout) bool {
	return (o.AcceptsLoss || layout.ClusterRole.GetChangeCount() > 0) && !layout.IsUnpromotedCopy() || layout.IsStandby() || layout.IsFrozen()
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
	case options.AcceptsLoss:
		return promoteAgain(ctx, target, layout, options)
	case layout.IsFrozen():
		options.Report("cancelling the switch to the standby")
		return target.changeRole(ctx, layout, func(change *wire.ClusterRoleChange) { change.Role.IsPaused = false })
	}
	return layout, nil
}

// checkServing takes the result of a promotion's change of the role.
func checkServing(layout *wire.Layout, err error) (*wire.Layout, error) {
	if err == nil && layout.IsFenced() {
		return nil, fmt.Errorf("another promotion has overtaken this one: %s", layout.DescribeRefusal())
	}
	return layout, err
}

func promoteStandby(ctx context.Context, target *Cluster, layout *wire.Layout, options PromotionOptions) (*wire.Layout, error) {
	store := controlStore{Cluster: target, pairing: layout.ClusterRole.Pairing, owner: target.DrawRandom() | 1}
	stored, _, err := store.fetchState(ctx)
	var confirmed *handover
	switch {
	case err != nil:
		return nil, err
	case stored.Phase != phaseFollowing && stored.Phase != phaseSealed && store.pairing.FirstCursor == "":
		return nil, fmt.Errorf("the standby is not seeded yet, so it holds no state of its primary; %s seeds it", target.formatCommand("standby", "follow"))
	case options.AcceptsLoss:
		if err := checkCommitClockSupport(layout); err != nil {
			options.Report("warning: " + err.Error())
		}
	case stored.Phase != phaseSealed:
		confirmed, err = (&plannedSwitch{store: store, layout: layout, options: options}).run(ctx)
	case stored.Promotion.IsLossless:
		confirmed, err = stored.Handover, store.confirmHandover(ctx, stored.Handover)
	default:
		return nil, store.newUnacceptedLossError()
	}
	if err == nil && confirmed != nil {
		err = store.checkHandover(ctx, confirmed)
	}
	if err == nil {
		stored, err = store.sealStandby(ctx, confirmed, options.Report)
	}
	if err == nil && stored.Promotion.FirstCursor == "" {
		stored, err = store.prepareToServe(ctx, stored, options.Report)
	}
	if err != nil {
		return nil, err
	}
	return target.openStandby(ctx, layout, stored, options.StartedAt)
}

func (s controlStore) newUnacceptedLossError() error {
	return fmt.Errorf("%w; if the primary serves, %s seeds this cluster again; only if it is lost, add --accept-loss",
		errLossNotAccepted, s.formatSeedCommand(s.pairing.Primary))
}

// openStandby makes the prepared standby with layout a primary.
func (c *Cluster) openStandby(ctx context.Context, layout *wire.Layout, stored control, startedAt time.Time) (*wire.Layout, error) {
	return checkServing(c.changePairedRole(ctx, layout, func(current *wire.Layout, role *wire.ClusterRole) {
		succession := &wire.Succession{Former: role.Pairing.Primary, LastCursor: stored.Promotion.LastCursor, CurrentAtMs: stored.Promotion.CurrentAtMs}
		term := current.ComputeNextTerm(succession.Former.Term, startedAt)
		if stored.Promotion.IsLossless {
			term, succession.Former.Term = stored.Handover.FenceTerm, stored.Handover.PrimaryTerm
			succession.FirstCursor, succession.IsFenced = stored.Promotion.FirstCursor, true
		} else if stored.Handover != nil {
			term = max(term, stored.Handover.FenceTerm+1)
		}
		current.MakePrimary(role, term, succession)
	}))
}

// confirmHandover asks the primary of an interrupted switch for its term, because the fence of a later promotion may not have arrived.
func (s controlStore) confirmHandover(ctx context.Context, found *handover) error {
	primary, layout, err := s.connectPrimary(ctx)
	if err != nil {
		return err
	}
	defer primary.Close()
	return s.checkLatestPromotion(found, layout.DescribeAsRemote(), layout)
}

// checkLatestPromotion fails if known, or the fence or the primary in layout, has been promoted after the fence of found.
func (s controlStore) checkLatestPromotion(found *handover, known *wire.RemoteCluster, layout *wire.Layout) error {
	latest := wire.SelectHigherFence(known, wire.SelectHigherFence(layout.ClusterRole.GetPairing().GetPrimary(), layout.Fence))
	if latest.GetTerm() <= found.FenceTerm {
		return nil
	}
	return fmt.Errorf("cluster %016x has been promoted again since the switch fenced the primary, so this cluster may lack its commits; "+
		"%s seeds this one again; only if that cluster is lost, add --accept-loss",
		latest.Id, s.formatSeedCommand(latest))
}

// checkHandover refuses a lossless promotion if the standby knows of a promotion that has followed the fence of confirmed.
func (s controlStore) checkHandover(ctx context.Context, confirmed *handover) error {
	layout, err := s.fetchLayout(ctx)
	if err != nil {
		return err
	}
	return s.checkLatestPromotion(confirmed, nil, layout)
}

// sealStandby ends the following. confirmed is the handover whose fence the caller has confirmed. If it is nil, the promotion
// is an unplanned one, even if a switch has sealed the standby before.
func (s controlStore) sealStandby(ctx context.Context, confirmed *handover, report func(string)) (control, error) {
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
	var expired []*wire.Consumer
	stored, err = s.takeOver(ctx, func(tx *txn.Tx, stored *control) (err error) {
		switch expired = nil; {
		case confirmed != nil && confirmed.PauseCount != stored.Handover.PauseCount: // the later pause may end without a fence
			return errRoleOutdated
		case stored.Phase != phaseSealed:
			stored.Phase, stored.Promotion = phaseSealed, &promotion{IsLossless: confirmed != nil}
		case confirmed != nil && !stored.Promotion.IsLossless:
			return s.newUnacceptedLossError()
		case confirmed == nil: // a command of version 3 has cleared IsLossless without expiring the consumers
			if stored.Promotion.IsLossless = false; stored.Promotion.FirstCursor != "" {
				expired, err = adoptConsumers(tx, nil, "")
			}
		}
		return errors.Join(err, sealProgress(tx, stored))
	})
	if err == nil {
		s.reportExpiredConsumers(report, expired)
	}
	return stored, err
}

// sealProgress shows the seal in the status, and copies the standby's last time to stored.
func sealProgress(tx *txn.Tx, stored *control) error {
	progress, err := readProgress(tx)
	if err != nil {
		return err
	} else if progress.PairingId != stored.PairingID {
		progress = &wire.StandbyProgress{PairingId: stored.PairingID, UpdateCount: progress.UpdateCount}
	}
	stored.Promotion.CurrentAtMs = progress.CurrentAtMs
	progress.UpdateCount, progress.Error = progress.UpdateCount+1, ""
	progress.IsSealed, progress.AcceptsLoss = true, !stored.Promotion.IsLossless
	return tx.Put(keyspace.StandbyProgressKey, wire.Encode(progress))
}

func (c *Cluster) reportExpiredConsumers(report func(string), expired []*wire.Consumer) {
	if len(expired) > 0 {
		report(backup.DescribeExpiredConsumers("these", expired, c.config.Addresses...))
	}
}

// prepareToServe completes the last cut, and gives a sealed standby its own indexes, schemas, feed and consumers.
// Each of its transactions needs the ownership, and the last one marks the control, so none commits once the cluster can serve (R2).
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
	if err == nil {
		s.reportExpiredConsumers(report, expired)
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
	if err := s.declareReplacements(ctx); err != nil {
		return fmt.Errorf("declare the unfinished replacements of indexes: %w", err)
	}
	for _, status := range statuses {
		if status.State != wire.IndexState_INDEX_STATE_READY {
			report(fmt.Sprintf("warning: index %q is not ready yet; %s shows its state", status.Definition.Name, s.formatCommand("index", "list")))
		}
	}
	return nil
}
