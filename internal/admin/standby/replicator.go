package standby

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dalmoor-freight/qgraph/internal/admin/changeset"
	"github.com/dalmoor-freight/qgraph/internal/base/index"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

const (
	retryInterval = 250 * time.Millisecond
	// At each maintenanceInterval, a replicator checks the roles and the indexes, and shows its cursor on the primary.
	maintenanceInterval = 2 * time.Second
	consumerNamePrefix  = "standby-"
)

// replicator applies a primary's changes to a standby, while its process is the owner.
type replicator struct {
	store    controlStore
	report   func(message string)
	progress *progressTracker
	primary  *Cluster // during replicateUntilError
	// isFollower is false in a planned switch, whose pause a change of the primary's role would outdate.
	isFollower bool
}

// startReplicator takes the standby over, unless that is sealed.
func startReplicator(ctx context.Context, store controlStore, report func(string)) (*replicator, error) {
	if err := store.createControl(ctx); err != nil {
		return nil, err
	}
	_, err := store.takeOver(ctx, func(_ *txn.Tx, stored *control) error {
		if stored.Phase == phaseSealed {
			return errSealed
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	_, progress, err := store.fetchState(ctx)
	return &replicator{store: store, report: report, progress: newProgressTracker(progress)}, err
}

func (s controlStore) newApplier() *changeset.Applier {
	return &changeset.Applier{Session: s.Session, Check: s.checkOwner}
}

// run outlasts failures of either cluster. It returns once ctx or the pairing ends, or another process takes over.
func (r *replicator) run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return r.progress.storeRepeatedly(ctx, r.store) })
	group.Go(func() error {
		for {
			err := r.replicateUntilError(ctx)
			if ctx.Err() != nil || errors.Is(err, errTakenOver) || errors.Is(err, errRoleOutdated) {
				return err
			}
			r.report("trying again after: " + err.Error())
			r.progress.update(func(p *wire.StandbyProgress) { p.Error = err.Error() })
			if err := r.store.Sleep(ctx, retryInterval, nil); err != nil {
				return err
			}
		}
	})
	return group.Wait()
}

func (r *replicator) replicateUntilError(ctx context.Context) error {
	applier := r.store.newApplier()
	cursor, err := applier.Recover(ctx)
	if err != nil {
		return err
	}
	layout, err := r.fetchPairedLayout(ctx)
	if err != nil {
		return err
	}
	if r.primary, _, err = r.store.connectRemote(ctx, layout.ClusterRole.Pairing.Primary); err != nil {
		return err
	}
	defer r.primary.Close()
	if err := r.updatePairing(ctx); err != nil {
		return err
	}
	if cursor, err = r.finishStart(ctx, applier, cursor); err != nil {
		return err
	}
	if err := errors.Join(r.store.publishMetadata(ctx), r.store.declareIndexes(ctx, listReadyIndexes)); err != nil {
		return err
	}
	r.progress.update(func(p *wire.StandbyProgress) { p.Cursor = cursor })
	// A failure of the primary does not interrupt the application of a window.
	group, primaryCtx := errgroup.WithContext(ctx)
	parts, windows := make(chan feedPart), make(chan *window)
	group.Go(func() error {
		return readFeed(primaryCtx, r.primary, len(layout.ClusterRole.Pairing.Primary.Addresses), cursor, parts)
	})
	group.Go(func() error {
		defer close(windows)
		return sumParts(primaryCtx, parts, windows, r.store.GetClusterTime)
	})
	group.Go(func() error { return r.runMaintenance(primaryCtx) })
	appended := make(chan struct{}, 1)
	group.Go(func() error {
		defer close(appended)
		return r.appendWindows(ctx, applier, windows, appended)
	})
	group.Go(func() error {
		for range appended {
			if err := r.writeBacklog(ctx, applier); err != nil {
				return err
			}
		}
		return nil
	})
	return group.Wait()
}

// finishStart takes a standby from phaseStarting to phaseFollowing, and returns the cursor of its objects.
func (r *replicator) finishStart(ctx context.Context, applier *changeset.Applier, recoveredCursor string) (string, error) {
	stored, _, err := r.store.fetchState(ctx)
	if err != nil || stored.Phase != phaseStarting {
		return recoveredCursor, err
	}
	cursor := r.store.pairing.FirstCursor
	if cursor == "" {
		r.report(fmt.Sprintf("seeding cluster %016x with the objects of cluster %016x", r.store.ID, r.primary.ID))
		cursor, err = r.seedStandby(ctx, applier)
	} else if err = r.store.shadowOwnSettings(ctx); err == nil {
		err = applier.Apply(ctx, changeset.NewSet(), cursor)
	}
	if err != nil {
		return "", err
	}
	return cursor, r.store.editControl(ctx, func(_ *txn.Tx, stored *control) error {
		stored.Phase = phaseFollowing
		return nil
	})
}

// appendWindows stores each window, and signals appended. From then on a promotion has its transactions.
func (r *replicator) appendWindows(ctx context.Context, applier *changeset.Applier, windows <-chan *window, appended chan<- struct{}) error {
	indexesDeclaredAt, isFirst := time.Now(), true
	for next := range windows {
		if err := r.appendWindow(ctx, applier, next); err != nil {
			return err
		}
		select {
		case appended <- struct{}{}:
		default:
		}
		if next.registryContent != nil || time.Since(indexesDeclaredAt) > maintenanceInterval {
			if err := r.store.declareIndexes(ctx, listReadyIndexes); err != nil {
				return err
			}
			indexesDeclaredAt = time.Now()
		}
		r.progress.update(func(p *wire.StandbyProgress) {
			if p.Error = ""; !next.currentAt.IsZero() {
				p.CurrentAtMs = next.currentAt.UnixMilli()
			}
		})
		if isFirst {
			r.report(fmt.Sprintf("cluster %016x follows cluster %016x", r.store.ID, r.primary.ID))
		}
		isFirst = false
	}
	return nil
}

// appendWindow also writes the objects if next changes the indexes or the metadata, or fills the backlog.
func (r *replicator) appendWindow(ctx context.Context, applier *changeset.Applier, next *window) error {
	if err := r.store.raiseCommitClock(ctx, next.cursor); err != nil {
		return err
	}
	if next.registryContent != nil {
		if err := r.dropUnreadyIndexes(ctx, next.registryContent); err != nil {
			return err
		}
	}
	isFull, err := applier.Append(ctx, next.set, next.cursor)
	if err == nil && (isFull || next.registryContent != nil || next.changesMetadata) {
		err = r.writeBacklog(ctx, applier)
	}
	if err == nil && next.changesMetadata {
		err = r.store.publishMetadata(ctx)
	}
	return err
}

func (r *replicator) writeBacklog(ctx context.Context, applier *changeset.Applier) error {
	cursor, err := applier.WriteBacklog(ctx)
	if err == nil {
		r.progress.update(func(p *wire.StandbyProgress) { p.Cursor = max(p.Cursor, cursor) })
	}
	return err
}

func (r *replicator) dropUnreadyIndexes(ctx context.Context, registryContent []byte) error {
	value, err := decodeValue(registryContent)
	if err != nil {
		return err
	}
	registry, err := index.DecodeRegistry(value)
	if err != nil {
		return err
	}
	return r.store.dropOtherIndexes(ctx, listReadyIndexes(registry))
}

func (r *replicator) runMaintenance(ctx context.Context) error {
	for {
		// This consumer only shows the lag on the primary, so a failure only makes that look longer.
		consumer := &wire.Consumer{Name: formatConsumerName(r.store.ID), Cursor: r.progress.get().Cursor, IsBackup: true}
		_, _ = r.primary.getFeed().PutConsumer(ctx, &wire.PutConsumerRequest{Consumer: consumer, Replaces: true})
		if err := r.store.Sleep(ctx, maintenanceInterval, nil); err != nil {
			return err
		}
		if err := r.updatePairing(ctx); err != nil {
			return err
		}
	}
}

func formatConsumerName(standbyID uint64) string {
	return fmt.Sprintf("%s%016x", consumerNamePrefix, standbyID)
}

func (r *replicator) fetchPairedLayout(ctx context.Context) (*wire.Layout, error) {
	layout, err := r.store.fetchLayout(ctx)
	if err == nil && layout.ClusterRole.GetPairing().GetId() != r.store.pairing.Id {
		err = errRoleOutdated
	}
	return layout, err
}

// updatePairing stores the primary's addresses, term and unfenced clusters, which a promotion needs when the primary does not answer.
func (r *replicator) updatePairing(ctx context.Context) error {
	layout, err := r.fetchPairedLayout(ctx)
	if err != nil {
		return err
	}
	primaryLayout, err := r.primary.fetchLayout(ctx)
	if err != nil {
		return err
	}
	successors := slices.DeleteFunc(primaryLayout.ListSuccessors(), func(successor *wire.RemoteCluster) bool { return successor.Id == r.store.ID })
	r.reportSuccessors(successors)
	if primaryLayout.IsStandby() || primaryLayout.IsRestoring() {
		return fmt.Errorf("cluster %016x is no primary: %s", r.primary.ID, primaryLayout.DescribeRefusal())
	}
	// A former primary has what its successor had at the switch.
	if last := primaryLayout.ClusterRole.GetSuccession(); last.GetFirstCursor() != "" && last.FirstCursor == r.store.pairing.FirstCursor {
		r.progress.update(func(p *wire.StandbyProgress) { p.CurrentAtMs = cmp.Or(p.CurrentAtMs, last.CurrentAtMs) })
	}
	primary := primaryLayout.DescribeAsRemote()
	primary.Unfenced = append(primary.Unfenced, successors...)
	if err := r.store.storePrimary(ctx, layout, primary); err != nil || !r.isFollower {
		return err
	}
	_ = r.primary.storeFormerAddresses(ctx, primaryLayout, layout) // replication does not need it, and the next call repeats it
	return nil
}

// reportSuccessors lets the lag grow from the first promotion of successors, although the standby still has all of its primary's feed.
func (r *replicator) reportSuccessors(successors []*wire.RemoteCluster) {
	if len(successors) == 0 {
		r.progress.setReplacement("", 0)
		return
	}
	compareTerms := func(first, second *wire.RemoteCluster) int { return cmp.Compare(first.Term, second.Term) }
	latest := slices.MaxFunc(successors, compareTerms)
	r.progress.setReplacement(fmt.Sprintf("cluster %016x has replaced the primary, and the standby gets none of its commits; %s seeds it from there",
		latest.Id, r.store.formatSeedCommand(latest)), int64(slices.MinFunc(successors, compareTerms).Term))
}

// storePrimary replaces Pairing.Primary of the standby with layout, unless that has a higher term than primary.
func (c *Cluster) storePrimary(ctx context.Context, layout *wire.Layout, primary *wire.RemoteCluster) error {
	if wire.Equal(primary, layout.ClusterRole.Pairing.Primary) {
		return nil
	}
	_, err := c.changePairedRole(ctx, layout, func(_ *wire.Layout, role *wire.ClusterRole) {
		role.Pairing.Primary = wire.SelectHigherFence(primary, role.Pairing.Primary)
	})
	return err
}
