package server_test

import (
	"context"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/admin/bootstrap"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/metadata"
	"github.com/dalmoor-freight/qgraph/internal/server"
)

func (s *testServer) setChangeRetention(t *testing.T, retention *wire.ChangeRetention) {
	t.Helper()
	waitUntil(t, func() error {
		_, err := metadata.SendChange(newTestContext(t), func(_ context.Context, request *wire.AdminRequest) (*wire.AdminResponse, error) {
			return s.callAdmin(t, request)
		}, &wire.AdminRequest{SetChangeRetention: retention})
		return err
	})
}

func TestEveryServerReportsTheLastRetention(t *testing.T) {
	servers, addresses := startServers(t, 3, server.Config{})
	_, _, err := bootstrap.Init(newTestContext(t), bootstrap.InitConfig{Addresses: addresses, ShardCount: 2, FaultTolerance: 1})
	requireSuccess(t, err)
	for _, step := range []struct {
		requested     *wire.ChangeRetention
		expectedBytes uint64
	}{
		{&wire.ChangeRetention{MaxAgeMs: 60_000, MaxBytes: 4 << 20, KeepsExisting: true}, 4 << 20},
		{&wire.ChangeRetention{MaxAgeMs: 60_000, MaxBytes: 8 << 20}, 8 << 20},
		{&wire.ChangeRetention{MaxAgeMs: 60_000, MaxBytes: 2 << 20, KeepsExisting: true}, 8 << 20},
		{&wire.ChangeRetention{}, 0},
	} {
		servers[0].setChangeRetention(t, step.requested)
		for _, next := range servers {
			response, err := next.callAdmin(t, &wire.AdminRequest{GetLayout: true})
			requireSuccess(t, err)
			if maxBytes := response.Layout.ChangeRetention.GetMaxBytes(); maxBytes != step.expectedBytes {
				t.Errorf("after %v, %s has a size limit of %d, expected %d", step.requested, next.config.Name, maxBytes, step.expectedBytes)
			}
		}
	}
}
