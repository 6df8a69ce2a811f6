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
	for name, layout := range map[string]*wire.Layout{
		"primary": {ClusterId: 1},
		"standby": {ClusterId: 1, ClusterRole: standbyRole},
		"fenced":  {ClusterId: 1, Fence: &wire.RemoteCluster{Id: 2, Term: 1}},
		"silent":  nil,
	} {
		_, err := SendChange(t.Context(), func(_ context.Context, request *wire.AdminRequest) (*wire.AdminResponse, error) {
			if request.MetadataCondition != nil {
				return nil, txn.ErrInvalid
			} else if request.GetLayout && layout == nil {
				return nil, txn.ErrUnavailable
			}
			return &wire.AdminResponse{Layout: layout}, nil
		}, new(wire.AdminRequest))
		if !errors.Is(err, txn.ErrInvalid) || errors.Is(err, ErrOutcomeUnknown) != (name != "primary") {
			t.Errorf("a %s cluster gives the error %v", name, err)
		}
	}
}

func TestDenialIsDefiniteOnlyBeforeTheChangeIsSent(t *testing.T) {
	for _, canReadVersion := range []bool{false, true} {
		_, err := SendChange(t.Context(), func(_ context.Context, request *wire.AdminRequest) (*wire.AdminResponse, error) {
			if request.GetMetadataVersion && canReadVersion {
				return new(wire.AdminResponse), nil
			}
			return nil, txn.ErrPermissionDenied
		}, new(wire.AdminRequest))
		if !errors.Is(err, txn.ErrPermissionDenied) || errors.Is(err, ErrOutcomeUnknown) != canReadVersion {
			t.Errorf("with canReadVersion %t, the error is %v", canReadVersion, err)
		}
	}
}
