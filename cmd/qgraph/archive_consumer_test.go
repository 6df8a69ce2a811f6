package main

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/admin/objectstore"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

func findConsumerName(t *testing.T, location string) string {
	t.Helper()
	store, err := objectstore.Open(location)
	if err != nil {
		t.Fatal(err)
	}
	return getBackupConsumerName(store)
}

func TestArchivesWithOneLocationTextHaveSeparateConsumers(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
	names := map[string]bool{}
	for _, endpoint := range []string{"http://127.0.0.1:1", "http://127.0.0.1:2"} { // Open contacts nothing
		t.Setenv("AWS_ENDPOINT_URL", endpoint)
		t.Chdir(t.TempDir())
		for _, location := range []string{"s3://backups/fleet", "fleet"} {
			name := findConsumerName(t, location)
			if names[name] {
				t.Errorf("two archives at %s have the consumer %s", location, name)
			} else if other := findConsumerName(t, location+"/"); other != name {
				t.Errorf("one archive at %s has the consumers %s and %s", location, name, other)
			}
			names[name] = true
		}
	}
}

// A symbolic link gives one path two meanings, as two machines do.
func TestDirectoriesWithOneAbsolutePathHaveSeparateConsumers(t *testing.T) {
	path := filepath.Join(t.TempDir(), "fleet")
	var names []string
	for range 2 {
		if err := os.Symlink(t.TempDir(), path); err != nil {
			t.Fatal(err)
		}
		names = append(names, findConsumerName(t, path))
		if err := os.Remove(path); err != nil {
			t.Fatal(err)
		}
	}
	var violation error
	if names[0] == names[1] {
		violation = fmt.Errorf("two directories have the consumer %s", names[0])
	}
	knownbug.ExpectFailure(t, violation)
}
