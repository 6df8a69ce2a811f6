package standby

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/cmdline"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// takeoverTimeout is how long a follower waits for a heartbeat of another owner.
const takeoverTimeout = 3 * time.Second

var errUnpaired = errors.New("the cluster is no standby, and has never been promoted or fenced; name the standby with --address, and first run " +
	cmdline.FormatInline("standby init --primary PRIMARY"))

// follower is the state of Follow.
type follower struct {
	named  *Cluster
	owner  uint64
	report func(message string)
}

// Follow replicates between named and its counterpart until ctx ends, in whichever direction their roles say. Of several
// processes, one works and the others wait for it to fail. report gets events for the operator.
func Follow(ctx context.Context, named *Cluster, report func(message string)) error {
	f := follower{named: named, owner: named.DrawRandom() | 1, report: omitRepetitions(report)}
	for {
		err := f.followPairing(ctx)
		switch {
		case ctx.Err() != nil:
			return nil //nolint:nilerr // the end of ctx is the regular end
		case errors.Is(err, errUnpaired):
			return err
		}
		f.report("waiting: " + err.Error())
		_ = named.Sleep(ctx, retryInterval, nil) // the next call reports the end of ctx
	}
}

// omitRepetitions drops a message that has the same first two clauses as the previous one. The later ones name varying servers.
func omitRepetitions(report func(string)) func(string) {
	var previous []string
	return func(message string) {
		clauses := strings.Split(message, ": ")
		if clauses = clauses[:min(len(clauses), 2)]; !slices.Equal(clauses, previous) {
			report(message)
		}
		previous = clauses
	}
}

// followPairing returns why there is no pairing to follow, or why that has ended.
func (f follower) followPairing(ctx context.Context) error {
	layout, err := f.named.fetchLayout(ctx)
	if err != nil {
		return err
	} else if layout.IsStandby() {
		return f.replicateTo(ctx, f.named, layout)
	}
	remote := layout.ClusterRole.GetSuccession().GetFormer()
	if layout.IsFenced() {
		remote = layout.Fence
	} else if remote == nil {
		return errUnpaired
	}
	other, otherLayout, err := f.named.connectRemote(ctx, remote)
	if err != nil {
		return err
	}
	defer other.Close()
	target, targetLayout, primaryLayout := other, otherLayout, layout
	if layout.IsFenced() {
		target, targetLayout, primaryLayout = f.named, layout, otherLayout
	}
	if primaryLayout.IsStandby() {
		return errSealed
	}
	if isHandedOver(targetLayout, primaryLayout) {
		if targetLayout, err = target.followSuccessor(ctx, targetLayout, primaryLayout); err != nil {
			return err
		}
	}
	if targetLayout.ClusterRole.GetPairing().GetPrimary().GetId() != primaryLayout.ClusterId {
		return fmt.Errorf("cluster %016x is no standby of cluster %016x; after an unplanned promotion, %s makes it one",
			target.ID, primaryLayout.ClusterId, target.formatSeedCommand(primaryLayout.DescribeAsRemote()))
	}
	return f.replicateTo(ctx, target, targetLayout)
}

func (f follower) replicateTo(ctx context.Context, target *Cluster, layout *wire.Layout) error {
	store := controlStore{Cluster: target, pairing: layout.ClusterRole.Pairing, owner: f.owner}
	if err := store.checkVacant(ctx); err != nil {
		return err
	}
	started, err := startReplicator(ctx, store, f.report)
	if err != nil {
		return err
	}
	started.isFollower = true
	return started.run(ctx)
}

// checkVacant returns an error if another process is the owner, and shows within takeoverTimeout that it runs.
func (s controlStore) checkVacant(ctx context.Context) error {
	first, firstProgress, err := s.fetchState(ctx)
	for deadline := time.Now().Add(takeoverTimeout); err == nil && first.Owner != 0 && first.Owner != s.owner; {
		isLast := time.Now().After(deadline)
		stored, progress, err := s.fetchState(ctx)
		switch {
		case err != nil:
			return err
		case stored.Phase == phaseSealed:
			return errSealed
		case stored.Owner != first.Owner || progress.UpdateCount != firstProgress.UpdateCount:
			return errTakenOver
		case isLast:
			return nil
		}
		if err := s.Sleep(ctx, retryInterval, nil); err != nil {
			return err
		}
	}
	return err
}
