package e2e

import (
	"errors"
	"fmt"
	"net"
	"sync"
	"testing"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

// connectWithoutInvalidations returns a client behind a proxy that removes all invalidations, so
// that its cached copies stay stale and only validation protects it.
func connectWithoutInvalidations(t *testing.T, address string) *qgraph.Client {
	listener, err := transport.Listen(t.Context(), "127.0.0.1:0")
	requireNoError(t, err)
	var waitGroup sync.WaitGroup
	t.Cleanup(func() {
		_ = listener.Close()
		waitGroup.Wait()
	})
	waitGroup.Go(func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			waitGroup.Go(func() { relayWithoutInvalidations(t, socket, address) })
		}
	})
	return connect(t, qgraph.Config{Addresses: []string{listener.Addr().String()}, DisableDiscovery: true})
}

func relayWithoutInvalidations(t *testing.T, socket net.Conn, address string) {
	client, _, err := transport.Accept(t.Context(), socket, transport.Options{})
	if err != nil {
		return
	}
	defer client.Close()
	server, welcome, err := transport.Dial(t.Context(), address, "", transport.Options{})
	if err != nil {
		return
	}
	go func() {
		defer server.Close()
		for batch := new(wire.RequestBatch); client.Receive(batch) == nil && server.Send(batch) == nil; {
			batch = new(wire.RequestBatch)
		}
	}()
	for err = client.SendWelcome(welcome); err == nil; {
		batch := new(wire.ResponseBatch)
		if err = server.Receive(batch); err == nil {
			batch.InvalidatedHashes, batch.InvalidatedVersions = nil, nil
			err = client.Send(batch)
		}
	}
}

const absent = "absent"

func describeObject(object qgraph.Object) string {
	if !object.Exists {
		return absent
	}
	return string(object.Value)
}

func setState(t *testing.T, client *qgraph.Client, key, state string) {
	if state != absent {
		putObject(t, client, key, state)
		return
	}
	requireNoError(t, client.Update(newStepContext(t), func(tx *qgraph.Tx) error { return tx.Delete(key) }))
}

// A resultChannel runs a transaction whose function calls read, and returns the state that reaches
// the caller by one route.
type resultChannel func(t *testing.T, client *qgraph.Client, read func(*qgraph.Tx) (string, error)) string

func newErrorChannel(isUpdate bool) resultChannel {
	return func(t *testing.T, client *qgraph.Client, read func(*qgraph.Tx) (string, error)) string {
		run := client.View
		if isUpdate {
			run = client.Update
		}
		return fmt.Sprint(run(newStepContext(t), func(tx *qgraph.Tx) error {
			state, err := read(tx)
			return errors.Join(err, errors.New(state))
		}))
	}
}

var resultChannels = map[string]resultChannel{
	"commit": func(t *testing.T, client *qgraph.Client, read func(*qgraph.Tx) (string, error)) string {
		requireNoError(t, client.Update(newStepContext(t), func(tx *qgraph.Tx) error {
			state, err := read(tx)
			return errors.Join(err, tx.Put(t.Name()+"/copy", []byte(state)))
		}))
		return describeObject(getObjects(t, client, t.Name()+"/copy")[0])
	},
	"view result": func(t *testing.T, client *qgraph.Client, read func(*qgraph.Tx) (string, error)) (state string) {
		requireNoError(t, client.View(newStepContext(t), func(tx *qgraph.Tx) (err error) {
			state, err = read(tx)
			return err
		}))
		return state
	},
	"view error":   newErrorChannel(false),
	"update error": newErrorChannel(true),
	"panic": func(t *testing.T, client *qgraph.Client, read func(*qgraph.Tx) (string, error)) (state string) {
		defer func() { state = fmt.Sprint(recover()) }()
		requireNoError(t, client.View(newStepContext(t), func(tx *qgraph.Tx) error {
			state, err := read(tx)
			if err == nil {
				panic(state)
			}
			return err
		}))
		return ""
	},
}

func TestStaleReadNeverReachesTheCaller(t *testing.T) {
	local := clustertest.Start(t, devcluster.Config{ServerCount: 5})
	reader, writer := connectWithoutInvalidations(t, local.GetAddresses()[0]), connectTo(t, local, 1)
	for name, channel := range resultChannels {
		for _, states := range [][]string{{"old", "new"}, {"old", absent}, {absent, "new"}, {absent, "new", absent}, {"old", "new", "old"}} {
			for _, isCached := range []bool{true, false} {
				t.Run(fmt.Sprintf("%s of %v, cached=%t", name, states, isCached), func(t *testing.T) {
					checkStaleRead(t, reader, writer, channel, states, isCached)
				})
			}
		}
	}
}

// checkStaleRead takes an object through states after reader has read the first: before the
// transaction if isCached, and otherwise during the first run of its function.
func checkStaleRead(t *testing.T, reader, writer *qgraph.Client, channel resultChannel, states []string, isCached bool) {
	key, first, last := t.Name(), states[0], states[len(states)-1]
	if first != absent {
		putObject(t, writer, key, first)
	}
	changeObject := sync.OnceFunc(func() {
		for _, state := range states[1:] {
			setState(t, writer, key, state)
		}
	})
	if isCached {
		getObjects(t, reader, key)
		changeObject()
	}
	var seen []string
	result := channel(t, reader, func(tx *qgraph.Tx) (string, error) {
		objects, err := tx.GetMany(key)
		if err != nil {
			return "", err
		}
		seen = append(seen, describeObject(objects[0]))
		changeObject()
		return describeObject(objects[0]), nil
	})
	if result != last {
		t.Errorf("the caller got %q, expected %q; the function saw %q", result, last, seen)
	}
	// The client need not cache an absent object. In all other cases the first run is stale.
	if mustRerun := !isCached || first != absent; mustRerun && (len(seen) < 2 || seen[0] != first) {
		t.Errorf("the function saw %q, expected %q and then a rerun", seen, first)
	}
}
