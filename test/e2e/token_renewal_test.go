package e2e

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/net/auth"
)

func TestTokenSourceKeepsTheConnection(t *testing.T) {
	const lifetime = 6 * time.Second
	c := startTLSCluster(t)
	var writePrefix atomic.Value
	var isSourceDown atomic.Bool
	writePrefix.Store("truck/")
	config := c.newClientConfig(0, "")
	config.TokenSource = func(context.Context) (string, error) {
		if isSourceDown.Load() {
			return "", errors.New("the login service is down")
		}
		return c.GetIssuer().IssueToken("a+b@example.com", auth.Rights{Write: []string{writePrefix.Load().(string)}}, lifetime)
	}
	client := connect(t, config)
	putObject(t, client, "truck/1", "red")

	// A stalled process can miss a renewal. Package session checks in virtual time that the client misses none.
	waitUntil(t, func() error {
		getObjects(t, client, "truck/1")
		time.Sleep(lifetime + 2*auth.RecheckInterval)
		var stats qgraph.Stats
		requireNoError(t, client.View(newStepContext(t), func(tx *qgraph.Tx) error {
			_, err := tx.Get("truck/1")
			return err
		}, qgraph.WithStats(&stats)))
		if stats.CacheHits != 1 {
			return fmt.Errorf("got %d cache hits after a token's expiry, expected 1: a new connection has an empty cache", stats.CacheHits)
		}
		return nil
	})

	// A token with other rights does not extend the old ones. It applies from the next connection.
	writePrefix.Store("depot/")
	writeDepot := func() error {
		return client.Update(newStepContext(t), func(tx *qgraph.Tx) error { return tx.Put("depot/1", nil) })
	}
	waitUntil(t, writeDepot)

	// Only reads are in progress when the server closes the connection. The outcome of a commit would be unknown without a token.
	isSourceDown.Store(true)
	waitUntil(t, func() error {
		err := client.View(newStepContext(t), func(tx *qgraph.Tx) error { _, err := tx.Get("depot/1"); return err })
		if !errors.Is(err, qgraph.ErrUnavailable) {
			return fmt.Errorf("a view returned %v without a token, expected ErrUnavailable", err)
		}
		return nil
	})
	expectError(t, writeDepot(), qgraph.ErrUnavailable)
	isSourceDown.Store(false)
	waitUntil(t, writeDepot)
}
