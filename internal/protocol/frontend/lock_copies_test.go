package frontend

import (
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func TestRemoteCopiesOmitSupersededVersions(t *testing.T) {
	const now = time.Second
	var table copyTable
	truck := table.openCopy("truck", 0, now)
	expectVersion := func(step string, expected uint64) {
		t.Helper()
		if actual := table.findCopy("truck").getItem().GetVersion(); actual != expected {
			t.Fatalf("after %s: version %d, expected %d", step, actual, expected)
		}
	}
	beginWrite := func(transaction uint64) *copyWriter {
		writer := &copyWriter{transaction: transaction, queueKey: "depot", copies: []*remoteCopy{truck}}
		table.beginWrites(writer, now)
		return writer
	}
	table.setItem(truck, &wire.Item{Key: "truck", Version: 1})
	expectVersion("a read", 1)

	first, second := beginWrite(1), beginWrite(2)
	table.recordVote(1, []*wire.Item{{Key: "truck", Version: 2}})
	expectVersion("the vote of an overwritten write", 0)
	table.recordVote(2, []*wire.Item{{Key: "truck", Version: 3}})
	expectVersion("the vote of the last write", 3)
	table.finishWrites(first, &wire.Failure{}, now)
	expectVersion("the failure of an earlier batch", 0)
	table.finishWrites(second, nil, now)
	table.handleInvalidation(keyspace.HashKey("truck"), 3, now)
	expectVersion("the commit and its invalidation", 3)

	for version := uint64(4); version <= 5; version++ {
		table.handleInvalidation(keyspace.HashKey("truck"), version, now)
		expectVersion("another front end's write", 0)
		if actual := truck.isContested(now); actual != (version == 5) {
			t.Fatalf("isContested is %t after the write of version %d", actual, version)
		}
	}
	table.setItem(truck, &wire.Item{Key: "truck", Version: 5, Content: []byte("content")})
	table.removeExpired(now + copyLifetime)
	if expectVersion("copyLifetime", 0); table.contentBytes != 0 {
		t.Errorf("an empty table counts %d bytes", table.contentBytes)
	}
}
