package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

// findFilesWith returns the files below directory that contain text.
func findFilesWith(directory, text string) (paths []string) {
	_ = filepath.WalkDir(directory, func(path string, _ fs.DirEntry, _ error) error { // a file may be deleted meanwhile
		if content, _ := os.ReadFile(path); bytes.Contains(content, []byte(text)) {
			paths = append(paths, path)
		}
		return nil
	})
	return paths
}

func TestDeletedValuesLeaveEveryFile(t *testing.T) {
	local := clustertest.Start(t, devcluster.Config{ServerCount: 3, FaultTolerance: 1, ShardCount: 8, ServerArguments: []string{"--erasure-interval=1s"}})
	// The values share no prefix and no run of four characters, which a table would compress.
	const deleted, overwritten, kept = "DNBJ3HMXVD5B7AZJGTJ5UC3MX5", "ZLG22SJISZAPOZCBNAYUGJM4U3", "Q7WKE4RFT6YHP2VNC5XLO3IABM"
	client := connectTo(t, local, 0)
	requireNoError(t, client.CreateIndex(newStepContext(t), qgraph.Index{Name: "name", Fields: []string{"name"}}))
	for key, name := range map[string]string{"deleted": deleted, "overwritten": overwritten, "kept": kept} {
		putObject(t, client, key, fmt.Sprintf(`{"name":%q}`, name))
	}
	waitUntil(t, func() error {
		for _, server := range local.GetServers() {
			for _, name := range []string{deleted, overwritten, kept} {
				if !slices.ContainsFunc(findFilesWith(server.DataDirectory, name), func(path string) bool { return strings.HasSuffix(path, ".sst") }) {
					return fmt.Errorf("no table of %s has the value %s", server.ID, name)
				}
			}
		}
		return nil
	})
	requireNoError(t, local.Kill(2)) // it erases once it has caught up
	requireNoError(t, client.Update(newStepContext(t), func(tx *qgraph.Tx) error { return errors.Join(tx.Delete("deleted"), tx.Put("overwritten", nil)) }))
	requireNoError(t, local.Restart(2))
	waitUntil(t, func() error {
		if paths := slices.Concat(findFilesWith(local.GetDirectory(), deleted), findFilesWith(local.GetDirectory(), overwritten)); len(paths) > 0 {
			return fmt.Errorf("old values are still in %v", paths)
		}
		return nil
	})
	expectText(t, expectSuccess(t, "get", "kept", formatAddressFlag(local)), kept)
	expectText(t, expectSuccess(t, "verify", formatAddressFlag(local)), "checked 1 indexes, with 2 entries: 0 differ")
}
