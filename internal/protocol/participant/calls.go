package participant

import (
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/participant/outcome"
)

// A vote lists the calls that this shard retains. Each gets an outcome record, with its result, if the vote
// commits, and none if it aborts, so that the server can rerun the call (C1). spec/call checks these rules.

// maxRecordBytesForCalls keeps a shard's records well within the frame that transfers them.
const maxRecordBytesForCalls = 32 << 20

// resultMeter estimates the bytes of the results that an executor's replicas keep in memory until their low watermarks pass them.
type resultMeter struct {
	period                      int64 // counts multiples of Config.LowWatermarkLag
	currentBytes, previousBytes int
}

// addResultBytes returns the bytes of this period and the previous one.
func (n *Executor) addResultBytes(byteCount int) (recentBytes int) {
	m := &n.results
	if period := int64(n.Process.Now / n.host.LowWatermarkLag); period == m.period+1 {
		*m = resultMeter{period: period, previousBytes: m.currentBytes}
	} else if period != m.period {
		*m = resultMeter{period: period}
	}
	m.currentBytes += byteCount
	return m.currentBytes + m.previousBytes
}

// hasRoomForResults always accepts results that are about as small as their records.
func (p *preparer) hasRoomForResults(calls []*wire.CallRecord) bool {
	const smallResultBytes = 128
	return !slices.ContainsFunc(calls, func(call *wire.CallRecord) bool { return len(call.Result) > smallResultBytes }) ||
		p.records.CountBytes() <= maxRecordBytesForCalls && p.executor.addResultBytes(0) <= p.host.CallResultBytes/len(p.host.Executors)
}

// checkCalls refuses r, or makes it wait, unless each of its calls is above the low watermark and has no other outcome.
func (p *preparer) checkCalls(r *request) bool {
	calls := r.prepare.Part.Calls
	if len(calls) == 0 {
		return true
	}
	if !p.hasRoomForResults(calls) {
		failure := wire.NewFailure(wire.Code_CODE_OVERLOADED,
			"the results of recent calls fill their share of the memory of server %d", p.executor.Process.Server)
		failure.ConcernsOnlyResults = true
		p.requests.refuse(r, failure)
		return false
	}
	var refusedNonces []uint64
	isListed := make(map[wire.AttemptID]bool, len(calls))
	for _, call := range calls {
		id := call.GetAttemptID()
		if earlier := p.log.callVotes.get(id); earlier != nil && !earlier.isDecideLogged {
			p.requests.waitFor(r, earlier.lockOwner) // its abort is on the way
			return false
		}
		isRepeated := id == getPrepareID(r.prepare) || isListed[id]
		isListed[id] = true
		if isRepeated || id.Time <= p.log.garbageCollector.loggedLowWatermark || p.log.hasRecord(id) || p.log.findCallVote(id) != nil {
			refusedNonces = append(refusedNonces, id.Nonce)
		}
	}
	if len(refusedNonces) > 0 {
		p.executor.Process.Counters.CallsRefused += uint64(len(refusedNonces))
		p.requests.refuse(r, &wire.Failure{
			Code: wire.Code_CODE_RETRY, Message: "a call is too old or has an outcome", RefusedCallNonces: refusedNonces,
		})
	}
	return len(refusedNonces) == 0
}

// findCallVote returns the open vote that lists the call id and may commit, or nil.
func (vl *voteLog) findCallVote(id wire.AttemptID) *vote {
	if v := vl.callVotes.get(id); v != nil && !v.lockOwner.IsAborting {
		return v
	}
	return nil
}

func (vl *voteLog) openCalls(v *vote) {
	for _, call := range v.Part.Calls {
		vl.callVotes.set(call.GetAttemptID(), v)
		vl.garbageCollector.awaitAcknowledgement(call.GetAttemptID())
	}
}

func (vl *voteLog) closeCalls(v *vote) {
	for _, call := range v.Part.Calls {
		if id := call.GetAttemptID(); vl.callVotes.get(id) == v {
			if vl.callVotes.delete(id); v.lockOwner.IsAborting {
				vl.garbageCollector.acknowledge(id)
			}
		}
	}
}

func (s *Shard) addCallRecords(part *wire.Part) {
	for _, call := range part.Calls {
		s.executor.addResultBytes(len(call.Result))
		s.records.Add(outcome.Record{ID: call.GetAttemptID(), IsCommitted: true, IsRetaining: true, CallResult: call.Result, CallerHash: call.CallerHash})
	}
}
