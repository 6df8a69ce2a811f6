package verify

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func TestUnpairedBodiesAndForwardingRecordsAreReported(t *testing.T) {
	const shardCount = 8
	pairs := newLocationPairs(shardCount)
	findShard := func(key string, offset uint32) uint32 {
		return (keyspace.FindShard(key, shardCount) + offset) % shardCount
	}
	addBody := func(key string, offset uint32) {
		pairs.addObject(findShard(key, offset), &wire.SnapshotObject{Key: key})
	}
	addRecord := func(key string) {
		pairs.addObject(findShard(key, 0), &wire.SnapshotObject{Key: key, ForwardedTo: wire.EncodeLocation(findShard(key, 1))})
	}
	for index := range 3 * locationCellCount {
		addBody(fmt.Sprint("truck/", index), 1)
		addRecord(fmt.Sprint("truck/", index))
	}
	if addBody("on its directory", 0); len(pairs.describeUnpaired()) > 0 {
		t.Fatalf("got %q, expected no finding", pairs.describeUnpaired())
	}
	addBody("truck/7", 2)
	addRecord("lost")
	addRecord("astray")
	addBody("astray", 2)
	findings := pairs.describeUnpaired()
	for _, expected := range []string{`has the object "truck/7"`, `record of "lost" names`, "several objects"} {
		if len(findings) != 3 || !slices.ContainsFunc(findings, func(finding string) bool { return strings.Contains(finding, expected) }) {
			t.Errorf("got %q, expected three findings, one with %q", findings, expected)
		}
	}
}
