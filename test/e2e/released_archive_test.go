package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

// findLastFileTime returns the time in the name of an archive's last file of changes.
func findLastFileTime(t *testing.T, archive string) string {
	paths, err := filepath.Glob(filepath.Join(archive, "changes", "*_v[0-9]"))
	requireNoError(t, err)
	fields := strings.Split(filepath.Base(paths[len(paths)-1]), "_")
	finishedAt, err := time.Parse("20060102T150405.000000Z", fields[2])
	requireNoError(t, err)
	return finishedAt.Format(time.RFC3339Nano)
}

func TestWriterContinuesTheArchiveOfEachRelease(t *testing.T) {
	forEachMetadataFixture(t, func(t *testing.T, directory string) {
		authority, server, archive := newFleetAuthority(t), newServerProcesses(t, reserveAddresses(t, 1))[0], filepath.Join(directory, "archive")
		releasedTime := findLastFileTime(t, archive)
		server.dataDirectory = filepath.Join(directory, "s1")
		authority.startServer(t, server, "--advertise", server.address)
		r := authority.newRunner(t, clustertest.BuildBinary(t), server)
		r.waitForStatus(wire.BinaryVersion)
		r.mustRun("put", "archived", "upgraded")
		upgradedCursor := strings.TrimSpace(r.mustRun("changes", "cursor")) // its state needs the released full backup
		r.mustRun("put", "archived", "unused")
		stop := r.startContinuousBackup(archive, "continued")
		waitUntil(t, func() error {
			if paths, _ := filepath.Glob(filepath.Join(archive, "full", "*_v2")); len(paths) == 0 {
				return fmt.Errorf("%s has no new full backup", archive)
			}
			return nil
		})
		requireNoError(t, stop(os.Interrupt))
		r.expectOutput(`^NAME.*\nbackup-[0-9a-f]{16} .*\nemail .*\n$`, "changes", "consumer", "list")

		for asOf, value := range map[string]string{releasedTime: "last", upgradedCursor: "upgraded", "latest": "continued"} {
			t.Run(value, func(t *testing.T) {
				restored := newFleetAuthority(t).startCluster(t)
				restored.mustRun("restore", archive, "--as-of", asOf)
				restored.expectBackedUpMetadata()
				restored.expectOutput("^"+value+"\n$", "get", "archived")
				if asOf == "latest" {
					restored.expectOutput(`^NAME.*\nemail .*expired.*\n$`, "changes", "consumer", "list")
				}
				if value != "last" {
					restored.withGroup("dispatch").mustRun("get", "truck/1")
					restored.withName("carol").expectFailure("is revoked", "get", "truck/1")
					requireNoError(t, restored.checkRetention(fleetMaxAge))
				}
			})
		}
	})
}
