package server_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/server"
)

// The goroutine that prepares a file is also the only one that deletes the log's unneeded files.
func TestServerMaintainsTheSparesOfItsLog(t *testing.T) {
	servers, addresses := startCluster(t, 1, server.Config{})
	data := dataset{valueBytes: 200 << 10}
	waitUntil(t, func() error {
		data.generation++
		data.writeSeparately(t, addresses)
		names, err := servers[0].disk.List("/var/qgraph/data/wal")
		if !slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, "prepared-") }) {
			return errors.Join(err, fmt.Errorf("the log has the files %v, expected a prepared one", names))
		}
		return nil
	})
}
