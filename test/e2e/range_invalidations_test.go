package e2e

import (
	"slices"
	"testing"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
)

// testInvalidations checks that a session hears of no change of a conditional object, nor of an object that a leader
// has reached only through a hidden one.
func (c *depotCluster) testInvalidations(t *testing.T) {
	const root, hidden, referent, visible = "note/{a}root", "shipment/{a}hidden", "note/{a}referent", "truck/{a}visible" // on one shard
	putObjects := func() {
		c.putShipment(t, hidden, "york", qgraph.Ref{Label: "note", Key: referent})
		c.putShipment(t, referent, "leeds")
		c.putShipment(t, visible, "leeds")
		c.putShipment(t, root, "leeds", qgraph.Ref{Label: "shipment", Key: hidden})
	}
	putObjects()
	conn, _, err := transport.Dial(newStepContext(t), c.GetAddresses()[0], c.token, transport.Options{TLS: c.trustOnly})
	requireNoError(t, err)
	defer conn.Close()
	for _, request := range []*wire.Request{
		{Id: 1, Operation: &wire.Request_Read{Read: &wire.ReadRequest{Keys: []string{visible}}}},
		{Id: 2, Operation: &wire.Request_Traverse{Traverse: &wire.TraverseRequest{Keys: []string{root}, Depth: 2}}},
	} {
		response, err := conn.Call(newStepContext(t), c.GetAddresses()[0], request)
		if requireNoError(t, err); len(response.Items) != 1 {
			t.Fatalf("%v is answered with %v, expected one object", request, response)
		}
	}
	putObjects()
	deadline, _ := newStepContext(t).Deadline()
	requireNoError(t, conn.SetReadDeadline(deadline))
	var hashes []uint64
	for !slices.Contains(hashes, keyspace.HashKey(root)) { // the last write
		var batch wire.ResponseBatch
		requireNoError(t, conn.Receive(&batch))
		hashes = append(hashes, batch.InvalidatedHashes...)
	}
	for _, key := range []string{hidden, referent, visible} {
		if slices.Contains(hashes, keyspace.HashKey(key)) {
			t.Errorf("the session got an invalidation of %s", key)
		}
	}
}
