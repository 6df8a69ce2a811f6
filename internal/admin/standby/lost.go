package standby

import (
	"context"
	"fmt"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// FindFormerPrimary returns the last promotion of successor. It fails unless the cluster that this has replaced answers,
// has its change feed, and can add nothing to that.
func FindFormerPrimary(ctx context.Context, successor *Cluster) (*wire.Succession, error) {
	layout, err := successor.fetchLayout(ctx)
	if err != nil {
		return nil, err
	}
	succession := layout.ClusterRole.GetSuccession()
	if succession.GetFormer() == nil {
		return nil, fmt.Errorf("cluster %016x has replaced no primary", successor.ID)
	}
	former, formerLayout, err := successor.connectRemote(ctx, succession.Former)
	if err != nil {
		return nil, err
	}
	defer former.Close()
	if formerLayout.IsStandby() {
		return nil, fmt.Errorf("cluster %016x has become a standby, and no longer has its change feed", former.ID)
	} else if !formerLayout.IsFenced() {
		return nil, fmt.Errorf("cluster %016x is not fenced yet, and may commit more", former.ID)
	}
	_, err = former.takeCut(ctx)
	return succession, err
}
