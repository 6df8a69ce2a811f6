package e2e

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/admin/backup"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/session"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

func TestBackupsHaveTheFunctionsOfTheirOwnTime(t *testing.T) {
	source := clustertest.Start(t, newOneServerConfig(""))
	addressFlag := formatAddressFlag(source)
	expectSuccess(t, "function", "deploy", addressFlag, writeUserModule(t, "package fleet\n"+functionImports+
		`func init() { function.Register("first", echo); function.Register("second", echo); function.Register("third", echo) }`))

	t.Run("removal during a backup", func(t *testing.T) {
		connected, err := session.Connect(newStepContext(t), session.Config{Addresses: source.GetAddresses()})
		requireNoError(t, err)
		defer connected.Close()
		var file bytes.Buffer
		requireNoError(t, backup.WithCapture(t.Context(), connected, func(captured *backup.Capture) error {
			expectSuccess(t, "function", "remove", "first", addressFlag)
			_, err := captured.WriteBackup(t.Context(), &file, backup.SilentProgress{})
			return err
		}))
		var names []string
		_, err = backup.ReadBlocks(&file, func(block *wire.BackupBlock) error {
			names = append(names, block.GetDeployment().GetNames()...)
			return nil
		})
		if err != nil || !slices.Contains(names, "first") {
			t.Errorf("the backup has the functions %q and the error %v, expected first among them", names, err)
		}
	})

	t.Run("removal just before the writer stops", func(t *testing.T) {
		directory := t.TempDir()
		stop := startBackground(t, exec.Command(clustertest.BuildBinary(t), "backup", "--continuous", directory, addressFlag))
		waitUntil(t, func() error {
			for _, name := range []string{"full", "functions", "changes"} {
				if paths, _ := filepath.Glob(filepath.Join(directory, name, "*_v1")); len(paths) == 0 {
					return errors.New("the archive has no file in " + name)
				}
			}
			return nil
		})
		expectSuccess(t, "function", "remove", "second", addressFlag)
		requireNoError(t, stop(os.Interrupt))
		targetFlag := formatAddressFlag(clustertest.Start(t, newOneServerConfig("")))
		expectSuccess(t, "restore", directory, "--as-of", "latest", targetFlag)
		expectFunctionList(t, `third +1 .*\n`, "function", "list", targetFlag)
	})
}
