package e2e

import (
	"context"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

func TestFeedContinuesAnExportExactly(t *testing.T) {
	local, archivePath := clustertest.Start(t, singleServer), t.TempDir()
	client, address := connectTo(t, local, 0), formatAddressFlag(local)
	putObject(t, client, "depot/1", "")
	startBackground(t, exec.Command(clustertest.BuildBinary(t), "backup", "--continuous", archivePath, address))
	waitUntil(t, func() error {
		_, _, err := runCommand(t, "restore", "--check", archivePath, "--as-of=latest")
		return err
	})
	loadCtx, stopLoad := context.WithCancel(t.Context())
	var load sync.WaitGroup
	for range 4 {
		load.Go(func() {
			for loadCtx.Err() == nil {
				if err := client.Update(t.Context(), func(tx *qgraph.Tx) error { return tx.Add("depot/1", "loads", 1) }); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	exportCount := func(flags ...string) (count int64, cursor string) {
		cursorPath := filepath.Join(t.TempDir(), "cursor")
		var depot struct{ Counters struct{ Loads int64 } }
		requireNoError(t, json.Unmarshal([]byte(expectSuccess(t, append([]string{"export", "--cursor-file", cursorPath}, flags...)...)), &depot))
		content, err := os.ReadFile(cursorPath)
		requireNoError(t, err)
		return depot.Counters.Loads, strings.TrimSpace(string(content))
	}
	countsByCursor := map[string]int64{}
	for _, flags := range [][]string{{address}, {address}, {"--archive=" + archivePath, "--as-of=latest"}} {
		count, cursor := exportCount(flags...)
		countsByCursor[cursor] = count
	}
	stopLoad()
	load.Wait()

	expected, _ := exportCount(address)
	for cursor, count := range countsByCursor {
		if laterCount := int64(strings.Count(expectSuccess(t, "changes", "--json", "--after", cursor, address), "\n")); count+laterCount != expected || laterCount == 0 {
			t.Errorf("the export has %d adds and the feed %d after %s, expected %d together", count, laterCount, cursor, expected)
		}
	}
	expectFailure(t, "cursor-file", "export", "--skip-unavailable", "--cursor-file", filepath.Join(t.TempDir(), "cursor"), address)
}
