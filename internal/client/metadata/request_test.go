package metadata

import (
	"context"
	"errors"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

func TestRefusalOfAChangeIsDefiniteOnlyFromAPrimary(t *testing.T) {
	standbyRole := &wire.ClusterRole{Pairing: &wire.Pairing{Primary: &wire.RemoteCluster{Id: 2}}}
	for _, layout := range []*wire.Layout{{ClusterId: 1}, {ClusterId: 1, ClusterRole: standbyRole}} {
		_, err := SendChange(t.Context(), func(_ context.Context, request *wire.AdminRequest) (*wire.AdminResponse, error) {
			if request.MetadataCondition != nil {
				return nil, txn.ErrInvalid
			}
			return &wire.AdminResponse{Layout: layout}, nil
		}, new(wire.AdminRequest))
		if !errors.Is(err, txn.ErrInvalid) || errors.Is(err, ErrOutcomeUnknown) != (layout.ClusterRole != nil) {
			t.Errorf("the cluster of %v gives the error %v", layout, err)
		}
	}
}
