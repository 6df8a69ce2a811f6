package standby

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

var errNotEmpty = errors.New("the cluster is not empty")

// Initialize makes target a standby of primary, which a Follower then seeds. target must be empty, unless discardsData
// is set and it is fenced or a standby.
func Initialize(ctx context.Context, target, primary *Cluster, discardsData bool) error {
	layout, err := target.fetchLayout(ctx)
	if err != nil {
		return err
	}
	primaryLayout, err := primary.fetchLayout(ctx)
	if err != nil {
		return err
	}
	isRetired := layout.IsFenced() || layout.IsStandby()
	switch {
	case target.ID == primary.ID:
		return fmt.Errorf("--address and --primary both lead to cluster %016x", target.ID)
	case primaryLayout.RefusesWrites():
		return fmt.Errorf("cluster %016x is no primary: %s", primary.ID, primaryLayout.DescribeRefusal())
	case !discardsData && layout.ClusterRole.GetPairing().GetPrimary().GetId() == primary.ID:
		if err := target.storePrimary(ctx, layout, primaryLayout.DescribeAsRemote()); err != nil { // its addresses may have changed
			return err
		}
		if err := primary.storeFormerAddresses(ctx, primaryLayout, layout); err != nil {
			return err
		}
		return controlStore{Cluster: target, pairing: layout.ClusterRole.Pairing}.createControl(ctx)
	case !discardsData && isRetired:
		return fmt.Errorf("%s; add --discard-data to replace its objects with those of cluster %016x", layout.DescribeRefusal(), primary.ID)
	case !isRetired: // before the change of the role too, so that a wrong address causes no outage
		if err := target.checkEmpty(ctx); err != nil {
			return err
		}
	}
	retention := wire.NewDefaultRetention()
	retention.KeepsExisting = true
	if err := primary.SetChangeRetention(ctx, retention); err != nil {
		return fmt.Errorf("enable the primary's change feed: %w", err)
	}
	if layout, err = target.startPairing(ctx, layout, &wire.Pairing{Primary: primaryLayout.DescribeAsRemote(), DiscardsData: isRetired}); err != nil {
		return err
	}
	return controlStore{Cluster: target, pairing: layout.ClusterRole.Pairing}.createControl(ctx)
}

// storeFormerAddresses updates the addresses by which a follower of the primary with layout finds its standby, if that is its
// former primary. It leaves the role alone while a fence or a switch is in progress.
func (c *Cluster) storeFormerAddresses(ctx context.Context, layout, standbyLayout *wire.Layout) error {
	last, standby := layout.ClusterRole.GetSuccession(), standbyLayout.DescribeAsRemote()
	if last.GetFormer().GetId() != standby.Id || slices.Equal(last.Former.Addresses, standby.Addresses) || len(last.ListUnfenced()) > 0 || layout.RefusesWrites() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, contactTimeout)
	defer cancel()
	_, err := c.changeRole(ctx, layout, func(change *wire.ClusterRoleChange) { change.Role.Succession.Former.Addresses = standby.Addresses })
	return err
}

func (c *Cluster) startPairing(ctx context.Context, layout *wire.Layout, pairing *wire.Pairing) (*wire.Layout, error) {
	return c.changeRole(ctx, layout, func(change *wire.ClusterRoleChange) {
		pairing.Id = change.Role.ChangeCount + 1
		change.Role.IsPaused, change.Role.Pairing = false, pairing
	})
}

// isHandedOver reports whether a planned switch has left the cluster of former with exactly the first state of that of successor (R4).
func isHandedOver(former, successor *wire.Layout) bool {
	succession := successor.ClusterRole.GetSuccession()
	return former.IsFenced() && !successor.RefusesApplications() && succession.GetFirstCursor() != "" &&
		succession.Former.Id == former.ClusterId && succession.Former.Term == former.ClusterRole.GetTerm()
}

// followSuccessor makes the cluster a standby without a seeding. isHandedOver must hold.
func (c *Cluster) followSuccessor(ctx context.Context, layout, successor *wire.Layout) (*wire.Layout, error) {
	return c.startPairing(ctx, layout, &wire.Pairing{Primary: successor.DescribeAsRemote(), FirstCursor: successor.ClusterRole.Succession.FirstCursor})
}

// createControl creates the control unless it exists. If an application has written before the cluster began to refuse that, it
// ends the pairing instead, because a seeding would delete those objects.
func (s controlStore) createControl(ctx context.Context) error {
	if stored, _, err := s.fetchState(ctx); err != nil || stored.PairingID != 0 {
		return err
	}
	var refusal error
	if !s.pairing.DiscardsData && s.pairing.FirstCursor == "" {
		if refusal = s.checkEmpty(ctx); refusal != nil && !errors.Is(refusal, errNotEmpty) {
			return refusal
		}
	}
	// The objects may be those of another process's seeding. Otherwise a refusal also keeps that process from starting one.
	isRefused := false
	err := s.runTransaction(ctx, func(tx *txn.Tx) error {
		stored, err := readControl(tx)
		if isRefused = false; err != nil || stored.PairingID >= s.pairing.Id {
			return err
		}
		if isRefused = refusal != nil; isRefused {
			return nil
		}
		return writeControl(tx, control{PairingID: s.pairing.Id, Phase: phaseStarting})
	})
	if err != nil || !isRefused {
		return err
	}
	layout, err := s.fetchLayout(ctx)
	if err == nil && layout.ClusterRole.GetPairing().GetId() == s.pairing.Id {
		_, err = s.changePairedRole(ctx, layout, func(_ *wire.Layout, role *wire.ClusterRole) { role.Pairing = nil })
	}
	return errors.Join(refusal, err)
}

// checkEmpty returns errNotEmpty if the cluster has an application's object.
func (c *Cluster) checkEmpty(ctx context.Context) error {
	return c.readObjects(ctx, func(_ int, objects []*wire.SnapshotObject) error {
		for _, object := range objects {
			if !strings.HasPrefix(object.Key, keyspace.SystemPrefix) {
				return fmt.Errorf("%w: cluster %016x serves applications, and has the key %q; a standby starts as a new cluster", errNotEmpty, c.ID, object.Key)
			}
		}
		return nil
	})
}
