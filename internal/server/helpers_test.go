package server_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

const (
	testTimeout = 45 * time.Second
	shardCount  = 8
	objectCount = 32
)

func TestMain(m *testing.M) { clustertest.Main(m) }

func requireSuccess(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireErrorContaining(t testing.TB, err error, text string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), text) {
		t.Fatalf("error is %v, expected one that contains %q", err, text)
	}
}

func newTestContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	return ctx
}

// waitUntil polls check until it returns nil.
func waitUntil(t testing.TB, check func() error) {
	t.Helper()
	deadline := time.Now().Add(testTimeout)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			t.Fatal(err)
		}
		time.Sleep(25 * time.Millisecond)
	}
}

// checkPage returns an error unless the body of an HTTP response has a line that starts with prefix.
func checkPage(t testing.TB, address, path, prefix string) error {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+address+path, nil)
	requireSuccess(t, err)
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	if body, _ := io.ReadAll(response.Body); !strings.Contains("\n"+string(body), "\n"+prefix) {
		return fmt.Errorf("%s%s has no line %q: %.300s", address, path, prefix, body)
	}
	return nil
}

func waitForPage(t testing.TB, address, path, prefix string) {
	t.Helper()
	waitUntil(t, func() error { return checkPage(t, address, path, prefix) })
}

// dataset is one generation of objectCount objects, which cover all shards.
type dataset struct{ generation, valueBytes int }

func formatKey(index int) string { return fmt.Sprint("object/", index) }

func (d dataset) buildValue(index int) []byte {
	value := make([]byte, max(d.valueBytes, 16))
	_, _ = rand.NewChaCha8([32]byte{byte(d.generation), byte(index)}).Read(value)
	return value
}

// runWithClient uses a new client, so that nothing is cached.
func runWithClient(ctx context.Context, addresses []string, run func(*qgraph.Client) error) error {
	client, err := qgraph.Connect(ctx, qgraph.Config{Addresses: addresses})
	if err != nil {
		return err
	}
	defer func() { _ = client.Close() }()
	return run(client)
}

// writeSeparately commits each object by itself. One large transaction can be aborted and repeated on a busy
// machine, which would change the number and content of the checkpoints.
func (d dataset) writeSeparately(t *testing.T, addresses []string) {
	t.Helper()
	for index := range objectCount {
		putObject := func(tx *qgraph.Tx) error { return tx.Put(formatKey(index), d.buildValue(index)) }
		waitUntil(t, func() error {
			return runWithClient(t.Context(), addresses, func(client *qgraph.Client) error {
				return client.Update(t.Context(), putObject)
			})
		})
	}
}

func (d dataset) write(ctx context.Context, addresses []string) error {
	return runWithClient(ctx, addresses, func(client *qgraph.Client) error {
		return client.Update(ctx, func(tx *qgraph.Tx) (err error) {
			for index := 0; index < objectCount && err == nil; index++ {
				err = tx.Put(formatKey(index), d.buildValue(index))
			}
			return err
		})
	})
}

// read fails the test if the cluster returns other values, and returns the error if it returns none.
func (d dataset) read(ctx context.Context, t testing.TB, addresses []string) error {
	t.Helper()
	var keys []string
	for index := range objectCount {
		keys = append(keys, formatKey(index))
	}
	var objects []qgraph.Object
	err := runWithClient(ctx, addresses, func(client *qgraph.Client) error {
		return client.View(ctx, func(tx *qgraph.Tx) (err error) {
			objects, err = tx.GetMany(keys...)
			return err
		})
	})
	for index := 0; index < objectCount && err == nil; index++ {
		if !bytes.Equal(objects[index].Value, d.buildValue(index)) {
			t.Fatalf("%s does not have the value of generation %d", keys[index], d.generation)
		}
	}
	return err
}

// waitForWrite and waitForRead allow for the errors of a failover.
func (d dataset) waitForWrite(t testing.TB, addresses []string) {
	t.Helper()
	waitUntil(t, func() error { return d.write(newTestContext(t), addresses) })
}

func (d dataset) waitForRead(t testing.TB, addresses []string) {
	t.Helper()
	waitUntil(t, func() error { return d.read(newTestContext(t), t, addresses) })
}
