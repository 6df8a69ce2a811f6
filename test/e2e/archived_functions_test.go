package e2e

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/admin/backup"
	"github.com/dalmoor-freight/qgraph/internal/base/feedcursor"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/changefeed"
	"github.com/dalmoor-freight/qgraph/internal/client/session"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

// waitForMarkedTime returns a time whose last time marker follows every commit before the call.
func waitForMarkedTime(t *testing.T, connected *session.Session) time.Time {
	ctx, feed := newStepContext(t), changefeed.Client{Runtime: connected}
	page, err := feed.ReadPage(ctx, &wire.ReadFeedRequest{After: feedcursor.Latest})
	requireNoError(t, err)
	start := page.Cursor
	// An idle cluster commits no marker.
	_, err = feed.PutConsumer(ctx, &wire.PutConsumerRequest{Consumer: &wire.Consumer{Name: "activity", IsBackup: true}, Replaces: true})
	requireNoError(t, err)
	for {
		page, err = feed.ReadPage(ctx, &wire.ReadFeedRequest{After: page.Cursor, IsComplete: true, WaitMs: 1000})
		requireNoError(t, err)
		for _, transaction := range page.Transactions {
			content, marker := new(wire.Content), new(wire.TimeMarker)
			if change := transaction.Changes[0]; change.Key == keyspace.TimeMarkerKey {
				requireNoError(t, wire.Decode(change.Content, content))
				requireNoError(t, wire.Decode(content.Value, marker))
			}
			if marker.Current.GetCursor() > start {
				return time.UnixMicro(marker.Current.FinishedAtUs + 1)
			}
		}
	}
}

func TestBackupsHaveTheFunctionsOfTheirOwnTime(t *testing.T) {
	source, directory := clustertest.Start(t, newOneServerConfig("")), t.TempDir()
	addressFlag, changesPath := formatAddressFlag(source), filepath.Join(directory, "changes")
	connected, err := session.Connect(newStepContext(t), session.Config{Addresses: source.GetAddresses()})
	requireNoError(t, err)
	defer connected.Close()
	startWriter := func() (stop func(os.Signal) error) {
		previous, _ := os.ReadDir(changesPath)
		stop = startBackground(t, exec.Command(clustertest.BuildBinary(t), "backup", "--continuous", directory, addressFlag))
		waitUntil(t, func() error {
			_, stderr, err := runCommand(t, "restore", "--check", directory, "--as-of=latest")
			if entries, _ := os.ReadDir(changesPath); err == nil && (len(entries) == len(previous) || !strings.Contains(stderr, "acknowledged before")) {
				return fmt.Errorf("the archive has no new time marker: %s", stderr)
			}
			return err
		})
		return stop
	}
	// expectedCounts has the number of remaining functions by the arguments of a restore.
	expectedCounts := map[[2]string]int{}
	expectNow := func(count int) {
		expectedCounts[[2]string{directory, "--as-of=" + waitForMarkedTime(t, connected).Format(time.RFC3339Nano)}] = count
	}
	removeFunction := func(number int) { expectSuccess(t, "function", "remove", fmt.Sprint("f", number), addressFlag) }

	// Every change comes after the full backup, and the first ones while the writer is stopped.
	requireNoError(t, startWriter()(os.Interrupt))
	expectSuccess(t, "function", "deploy", addressFlag, writeUserModule(t, "package fleet\n"+functionImports+
		`func init() { for _, name := range []string{"f1", "f2", "f3", "f4", "f5"} { function.Register(name, echo) } }`))
	expectNow(5)

	var file bytes.Buffer
	requireNoError(t, backup.WithCapture(t.Context(), connected, func(captured *backup.Capture) error {
		removeFunction(5)
		_, err := captured.WriteBackup(t.Context(), &file, backup.SilentProgress{})
		return err
	}))
	path := filepath.Join(t.TempDir(), "backup")
	requireNoError(t, os.WriteFile(path, file.Bytes(), 0o600))
	expectedCounts[[2]string{path, "--check=false"}] = 5
	expectNow(4)

	stop := startWriter()
	requireNoError(t, os.Rename(changesPath, changesPath+".unreachable"))
	removeFunction(4)
	expectNow(3)
	removeFunction(3)
	requireNoError(t, os.Rename(changesPath+".unreachable", changesPath))
	removeFunction(2)
	requireNoError(t, stop(os.Interrupt))
	expectedCounts[[2]string{directory, "--as-of=latest"}] = 1

	for arguments, count := range expectedCounts {
		target := clustertest.Start(t, newOneServerConfig(""))
		expectSuccess(t, "restore", arguments[0], arguments[1], formatAddressFlag(target))
		expectFunctionList(t, fmt.Sprintf(`(f[1-%d] +1 .*\n){%[1]d}`, count), "function", "list", formatAddressFlag(target))
		if count == 1 {
			expectSuccess(t, "call", "f1", "key", formatAddressFlag(target))
		}
		requireNoError(t, target.Stop())
	}
}
