package backup

import (
	"bytes"
	"context"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/session"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

// rejectingProgress fails the test on a report about the cluster's settings.
type rejectingProgress struct {
	SilentProgress
	t *testing.T
}

func (p rejectingProgress) Report(message string) {
	if strings.Contains(message, "keeps its own settings") {
		p.t.Errorf("the restore reported %q, expected no difference", message)
	}
}

func TestClusterServesAfterARestoreOfItsOwnBackup(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	local := clustertest.Start(t, devcluster.Config{ServerCount: 3, FaultTolerance: 1, ShardCount: 7})
	config := session.Config{Addresses: local.GetAddresses(), IsMaintenance: true}
	connected := connect(t, config)
	retention := &wire.ChangeRetention{MaxAgeMs: uint64(wire.DefaultRetentionAge.Milliseconds()), MaxBytes: wire.DefaultRetentionBytes}
	requireNoError(t, connected.SetChangeRetention(ctx, retention))
	var file bytes.Buffer
	_, err := Backup(ctx, connected, Destination{Stream: &file}, SilentProgress{})
	requireNoError(t, err)
	requireNoError(t, connected.SetChangeRetention(ctx, retention)) // the same limits, with another ID
	_, err = Restore(ctx, connected, bytes.NewReader(file.Bytes()), rejectingProgress{t: t})
	requireNoError(t, err)

	// A snapshot needs a connection to each server.
	summary, err := Backup(ctx, connect(t, config), Destination{Stream: io.Discard}, SilentProgress{})
	requireNoError(t, err)
	if len(summary.AncestorClusterIds) > 0 {
		t.Errorf("the cluster has the ancestors %x, expected none", summary.AncestorClusterIds)
	}
}
