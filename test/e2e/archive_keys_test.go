package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"filippo.io/age"

	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

func TestEachCurrentKeyOfAnArchiveReadsItsLatestState(t *testing.T) {
	local, location := clustertest.Start(t, singleServer), t.TempDir()
	client, address := connectTo(t, local, 0), formatAddressFlag(local)
	var publicKeys, identityPaths []string
	for range 3 {
		identity, err := age.GenerateX25519Identity()
		requireNoError(t, err)
		path := filepath.Join(t.TempDir(), "key.txt")
		requireNoError(t, os.WriteFile(path, []byte(identity.String()), 0o600))
		publicKeys, identityPaths = append(publicKeys, identity.Recipient().String()), append(identityPaths, path)
	}
	for number, run := range []struct {
		keyIndexes        []int
		expectedFullCount int
	}{{[]int{0}, 1}, {[]int{1}, 2}, {[]int{1, 2}, 3}, {[]int{2, 1}, 3}, {[]int{0}, 4}} {
		arguments, key := []string{"backup", "--continuous", location, address}, formatTruckKey(number)
		for _, index := range run.keyIndexes {
			arguments = append(arguments, "--encrypt-to", publicKeys[index])
		}
		putObject(t, client, key, "")
		stop := startBackground(t, exec.Command(clustertest.BuildBinary(t), arguments...))
		for _, index := range run.keyIndexes {
			waitUntil(t, func() error {
				stdout, stderr, err := runCommand(t, "export", "--archive", location, "--as-of", "latest", "--identity", identityPaths[index])
				if err != nil || !strings.Contains(stdout, key) {
					return fmt.Errorf("run %d: the export with key %d has %q, expected %s: %s", number, index, stdout, key, stderr)
				}
				return nil
			})
		}
		requireNoError(t, stop(os.Interrupt))
		if fulls, err := os.ReadDir(filepath.Join(location, "full")); err != nil || len(fulls) != run.expectedFullCount {
			t.Fatalf("run %d: got %v and %d full backups, expected %d", number, err, len(fulls), run.expectedFullCount)
		}
	}
}
