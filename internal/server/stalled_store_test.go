package server_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/server"
)

func TestServerWithAStalledStoreHandsOverLeadership(t *testing.T) {
	for name, kind := range map[string]errorfs.OpKind{"reads": errorfs.OpFileReadAt, "checkpoint": errorfs.OpCreate} {
		t.Run(name, func(t *testing.T) {
			servers, addresses := startCluster(t, 3, server.Config{CheckpointInterval: 100 * time.Millisecond})
			stalled := servers[0]
			stalled.fault.Store(new(errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == kind && strings.HasSuffix(op.Path, ".sst") {
					<-t.Context().Done()
				}
				return nil
			})))
			data, objectIndex := dataset{}, 0
			data.waitForWrite(t, addresses[1:])
			waitUntil(t, func() error {
				if objectIndex++; kind == errorfs.OpCreate { // new objects fill the cache, and are then refused
					_ = runWithClient(t.Context(), addresses[1:], func(client *qgraph.Client) error {
						ctx, cancel := context.WithTimeout(t.Context(), time.Second)
						defer cancel()
						return client.Update(ctx, func(tx *qgraph.Tx) error { return tx.Put(fmt.Sprint("bulk/", objectIndex), make([]byte, 512<<10)) })
					})
				}
				return checkPage(t, stalled.config.HTTPAddress, "/metrics", "qgraph_degraded 1")
			})
			waitForPage(t, stalled.config.HTTPAddress, "/metrics", "qgraph_led_shards 0")
			data.generation++
			data.waitForWrite(t, addresses[1:])
			data.waitForRead(t, addresses[1:])
		})
	}
}
