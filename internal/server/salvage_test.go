package server_test

import (
	"bytes"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/admin/backup"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/client/session"
)

type recordedProgress struct {
	backup.SilentProgress
	messages []string
}

func (p *recordedProgress) Report(message string) { p.messages = append(p.messages, message) }

func TestExportSalvagesTheShardsBesideADamagedOne(t *testing.T) {
	const damagedShard = 3
	servers, data := startCheckpointedCluster(t, 1)
	restartWithDamage(t, servers, data, []int{findObjectIndex(damagedShard)})
	waitForPage(t, servers.GetServers()[0].HTTPAddress, "/metrics", fmt.Sprint("qgraph_led_shards ", shardCount))
	connected, err := session.Connect(newTestContext(t), session.Config{Addresses: servers.GetAddresses()})
	requireSuccess(t, err)
	defer connected.Close()

	var output bytes.Buffer
	progress, options := new(recordedProgress), backup.ExportOptions{Format: backup.JSONLines, SkipsUnavailableShards: true}
	_, err = backup.Export(newTestContext(t), connected, options, backup.Destination{Stream: &output}, progress)
	requireSuccess(t, err)
	if report := strings.Join(progress.messages, "\n"); !strings.Contains(report, "damaged data") {
		t.Errorf("the export reported %q, expected the damaged shard", report)
	}
	for index := range objectCount {
		key := formatKey(index)
		shard := keyspace.FindShard(key, shardCount)
		mayShareBlock := shard >= damagedShard-1 && shard <= damagedShard+1
		if !mayShareBlock && !bytes.Contains(output.Bytes(), fmt.Appendf(nil, `{"key":%q,`, key)) {
			t.Errorf("the export lacks %s of the intact shard %d", key, shard)
		}
	}

	// An export to a file first waits for an intact replica to take over.
	progress = new(recordedProgress)
	_, err = backup.Export(newTestContext(t), connected, options, backup.Destination{Path: filepath.Join(t.TempDir(), "export")}, progress)
	requireSuccess(t, err)
	if report := strings.Join(progress.messages, "\n"); !strings.Contains(report, "starting again") || !strings.Contains(report, "incomplete") {
		t.Errorf("the export to a file reported %q, expected a restart and then the damaged shard", report)
	}
}
