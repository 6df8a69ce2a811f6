package frontend

import (
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/affinity"
	"github.com/dalmoor-freight/qgraph/internal/protocol/link"
	"github.com/dalmoor-freight/qgraph/internal/protocol/nodestate"
	"github.com/dalmoor-freight/qgraph/internal/protocol/waits"
)

// readService answers the requests that only read: reads, scans, validations, traversals and queries.
type readService struct {
	process  *nodestate.State
	links    *link.Table
	limits   *Limits
	calls    *callTable
	locator  *locator
	catalogs *catalogCache
	placer   *affinity.Placer
	waits    *waits.Table

	viewTable
}

func (rs *readService) read(op *operation, request *wire.ReadRequest) {
	request.ReferentLabels = wire.LimitLabels(request.ReferentLabels)
	op.group = callGroup{session: op.session, subscribes: !request.SkipsCache, done: op.finish, expiresAt: op.expiresAt}
	if op.session.internal == nil { // a client only borrows the response
		op.group.itemOwner = op
	}
	rs.locator.addRecordedLocations(request)
	if shard, needsProbe := rs.locator.guessNearbyLocation(request); needsProbe {
		op.calls = appendCall(op.calls, shard)
		op.calls[0].request.Read, op.calls[0].probedRead = copyKeys(request, []uint64{0}, op.getMemory()), request
	} else {
		op.calls = rs.locator.appendReadCalls(op.calls, request, op.getMemory())
	}
	rs.calls.startSpreadGroup(&op.group, op.calls, op.getBackgroundCost())
}

func (rs *readService) scan(op *operation, request *wire.ScanRequest) {
	op.calls = appendCall(op.calls, request.Shard)
	op.calls[0].request.Scan = request
	rs.calls.startCalls(op.session, op.calls, false, op.finish)
}
