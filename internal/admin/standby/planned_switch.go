package standby

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

const (
	// catchUpTimeout bounds the wait for the standby and the consumers before the pause, and pauseTimeout the pause.
	catchUpTimeout = 20 * time.Second
	pauseTimeout   = 15 * time.Second
	// consumerTimeout is how long a switch with PromotionOptions.ExpiresConsumers waits for a consumer.
	consumerTimeout = 3 * time.Second
	switchPollDelay = 20 * time.Millisecond
)

// plannedSwitch fences the primary at a cut that the standby has. It takes these steps:
//
//  1. Wait until the standby and the consumers are close behind, so that a switch that cannot finish pauses nothing.
//  2. Pause the primary. The barrier of a snapshot then gives its last cut (R1).
//  3. Wait until the standby and the consumers have that cut. After a failure, resume the primary.
//  4. Fence the primary, unless its role has changed since step 2. After a second barrier, it serves no read either (R2).
type plannedSwitch struct {
	store    controlStore
	layout   *wire.Layout // of the standby
	options  PromotionOptions
	primary  *Cluster
	handover *handover
	// abandonedConsumers have exceeded consumerTimeout, so the pause does not wait for them again.
	abandonedConsumers []string
}

// run returns the handover that has ended in the primary's fence.
func (p *plannedSwitch) run(ctx context.Context) (*handover, error) {
	primary, primaryLayout, err := p.store.connectPrimary(ctx)
	if err != nil {
		return nil, err
	}
	defer primary.Close()
	p.primary = primary
	stored, _, err := p.store.fetchState(ctx)
	switch p.handover = stored.Handover; {
	case err != nil:
	case primaryLayout.IsFenced() && primaryLayout.Fence.Id == p.store.ID && stored.Handover != nil &&
		primaryLayout.ClusterRole.GetChangeCount() == stored.Handover.PauseCount+1: // an earlier run has taken step 4
	case primaryLayout.RefusesApplications():
		err = fmt.Errorf("cluster %016x is no primary: %s", primary.ID, primaryLayout.DescribeRefusal())
	default:
		err = p.fencePrimary(ctx, primaryLayout)
	}
	if err != nil {
		return nil, err
	}
	if _, err := p.primary.takeCut(ctx); err != nil {
		return nil, fmt.Errorf("confirm the fence: %w; run the same command again", err)
	}
	return p.handover, nil
}

// connectPrimary is connectRemote for a planned switch.
func (s controlStore) connectPrimary(ctx context.Context) (*Cluster, *wire.Layout, error) {
	primary, layout, err := s.connectRemote(ctx, s.pairing.Primary)
	if err != nil {
		return nil, nil, fmt.Errorf("a planned switch needs the primary: %w; if the primary is lost, add --accept-loss", err)
	}
	return primary, layout, nil
}

// fencePrimary takes steps 1 to 4, without the second barrier.
func (p *plannedSwitch) fencePrimary(ctx context.Context, layout *wire.Layout) error {
	if err := p.store.storePrimary(ctx, p.layout, layout.DescribeAsRemote()); err != nil { // for its unfenced clusters
		return err
	}
	if err := errors.Join(checkCommitClockSupport(p.layout), p.checkIndexes(ctx)); err != nil {
		return err
	}
	started, err := startReplicator(ctx, p.store, func(string) {})
	if err != nil {
		return err
	}
	var replication sync.WaitGroup
	defer replication.Wait()
	waitCtx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	replication.Go(func() { cancel(started.run(waitCtx)) })

	latest, err := p.primary.fetchLatestCursor(waitCtx)
	if err == nil {
		_, err = p.waitForReaders(waitCtx, started, latest, catchUpTimeout)
	}
	if err != nil {
		return fmt.Errorf("the switch has not begun: %w", err)
	}
	p.options.Report(fmt.Sprintf("pausing the writes of cluster %016x", p.primary.ID))
	// A repeated request tells whether the pause has begun, so an interrupt does not end this call.
	if layout, err = p.primary.changeRole(context.WithoutCancel(ctx), layout, func(c *wire.ClusterRoleChange) { c.Role.IsPaused = true }); err != nil {
		return err
	}
	p.handover = &handover{PauseCount: layout.ClusterRole.ChangeCount, PrimaryTerm: layout.ClusterRole.Term}
	p.handover.FenceTerm = p.layout.ComputeNextTerm(layout.ClusterRole.Term, p.options.StartedAt)
	if err := p.prepareHandover(waitCtx, started, p.handover); err != nil {
		if _, resumeErr := p.primary.changeRole(context.WithoutCancel(ctx), layout, func(c *wire.ClusterRoleChange) { c.Role.IsPaused = false }); resumeErr != nil {
			return fmt.Errorf("%w; the primary may still be paused: %w", err, resumeErr)
		}
		return fmt.Errorf("the switch is cancelled, and the primary accepts writes again: %w", err)
	}
	_, err = p.primary.changeRole(ctx, layout, func(change *wire.ClusterRoleChange) {
		change.Role.IsPaused, change.Fence = false, p.layout.DescribeAsRemote()
		change.Fence.Term = p.handover.FenceTerm
	})
	if err != nil {
		return fmt.Errorf("fence the primary: %w; run the same command again", err)
	}
	return nil
}

// prepareHandover takes the rest of step 2, and step 3. It stores found with its CompleteConsumers.
func (p *plannedSwitch) prepareHandover(ctx context.Context, started *replicator, found *handover) error {
	ctx, cancel := context.WithTimeout(ctx, pauseTimeout)
	defer cancel()
	cut, err := p.primary.takeCut(ctx)
	if err != nil {
		return fmt.Errorf("take the primary's last cut: %w", err)
	}
	if found.CompleteConsumers, err = p.waitForReaders(ctx, started, cut, pauseTimeout); err != nil {
		return err
	}
	if err := p.checkIndexes(ctx); err != nil {
		return fmt.Errorf("compare the indexes of the two clusters within %v: %w", pauseTimeout, err)
	}
	return p.store.editControl(ctx, func(_ *txn.Tx, stored *control) error {
		if stored.Handover != nil && stored.Handover.PauseCount > found.PauseCount {
			return errRoleOutdated
		}
		stored.Handover = found
		return nil
	})
}

// checkIndexes fails unless every index of the primary is ready in both clusters, or has failed there.
func (p *plannedSwitch) checkIndexes(ctx context.Context) error {
	expected, err := p.primary.listIndexes(ctx)
	if err != nil {
		return err
	}
	actual, err := p.store.listIndexes(ctx)
	if err != nil {
		return err
	}
	for _, status := range expected {
		isReady := func(other *wire.IndexStatus) bool {
			return other.State == wire.IndexState_INDEX_STATE_READY && isSameIndex(other.Definition, status.Definition)
		}
		if status.State == wire.IndexState_INDEX_STATE_BUILDING || isReady(status) && !slices.ContainsFunc(actual, isReady) {
			return fmt.Errorf("index %q is not ready in both clusters yet; wait until it is built", status.Definition.Name)
		}
	}
	return nil
}

// waitForReaders waits until the standby and the consumers have every transaction through cursor, and returns the names of the
// consumers that do.
func (p *plannedSwitch) waitForReaders(ctx context.Context, started *replicator, cursor string, timeout time.Duration) ([]string, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	startedAt := time.Now()
	for obstacle := errors.New("the primary does not answer"); ; {
		if progress := started.progress.get(); progress.Cursor < cursor {
			obstacle = fmt.Errorf("the standby has not caught up within %v", timeout)
			if progress.Error != "" {
				obstacle = fmt.Errorf("%w: %s", obstacle, progress.Error)
			}
		} else if complete, behind, err := p.classifyConsumers(ctx, cursor); err != nil && ctx.Err() == nil {
			obstacle = err
		} else if err == nil && (len(behind) == 0 || p.options.ExpiresConsumers && time.Since(startedAt) > consumerTimeout) {
			p.abandonedConsumers = append(p.abandonedConsumers, behind...)
			return complete, nil
		} else if err == nil {
			obstacle = fmt.Errorf("the consumers %q have not caught up within %v; run their workers, delete them, or add --expire-consumers", behind, timeout)
		}
		if p.primary.Sleep(ctx, switchPollDelay, nil) == nil {
			continue
		}
		if cause := context.Cause(ctx); !errors.Is(cause, context.DeadlineExceeded) {
			return nil, cause
		}
		return nil, obstacle
	}
}

// classifyConsumers omits the standby's own consumer, and those that are expired or abandoned.
func (p *plannedSwitch) classifyConsumers(ctx context.Context, cursor string) (complete, behind []string, _ error) {
	consumers, err := p.primary.getFeed().ListConsumers(ctx)
	if err != nil {
		return nil, nil, err
	}
	for _, consumer := range consumers {
		if consumer.IsExpired || consumer.Name == formatConsumerName(p.store.ID) || slices.Contains(p.abandonedConsumers, consumer.Name) {
			continue
		}
		page := new(wire.FeedPage)
		if consumer.Cursor < cursor {
			request := &wire.ReadFeedRequest{
				After: consumer.Cursor, Through: cursor, Limit: 1,
				Prefixes: consumer.Prefixes, ExcludedPrefixes: consumer.ExcludedPrefixes,
			}
			if page, err = p.primary.getFeed().ReadPage(ctx, request); err != nil {
				return nil, nil, err
			}
		}
		if len(page.Transactions) == 0 && !page.HasMore {
			complete = append(complete, consumer.Name)
		} else {
			behind = append(behind, consumer.Name)
		}
	}
	return complete, behind, nil
}
