package server

import (
	"cmp"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/timeouts"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

const (
	// While maxReadQueueBytes wait for a client, it gets no further result of over smallReadBytes.
	maxReadQueueBytes = maxClientQueueBytes / 4
	smallReadBytes    = 16 << 10
	// One client's small results can exceed the queue too. From maxSmallReadQueueBytes on, only those up to tinyReadBytes are sent.
	maxSmallReadQueueBytes = maxClientQueueBytes / 2
	tinyReadBytes          = 1 << 10
	// Watches refill the queue to 12 MiB. So each byte of their frames admits one byte of reads, up to
	// maxSharedQueueBytes. At most maxReadCreditBytes of that credit accumulate.
	maxSharedQueueBytes = 14 << 20
	maxReadCreditBytes  = 2 << 20
	// maxDeferredReads bounds the work for a client that sends reads and takes no response. It exceeds the
	// number of requests that a client may have in progress.
	maxDeferredReads = 16 << 10
)

var (
	deferredReadFailure = wire.NewFailure(wire.Code_CODE_RETRY, "the client has yet to receive its earlier responses")
	deferredCallFailure = wire.NewFailure(wire.Code_CODE_IN_DOUBT, "%s", deferredReadFailure.Message)
)

// confirmProgress sends an empty batch while a frame is arriving, since the client's ping waits behind that frame.
// Only the reader of the connection calls it.
func (s *session) confirmProgress() {
	if now := time.Now(); now.Sub(s.confirmedAt) >= timeouts.Poll/2 {
		s.confirmedAt = now
		s.sendBatch(new(wire.ResponseBatch))
	}
}

// recordReads notes the requests that may be repeated. Other responses have items too, such as that of a committed batch.
func (s *session) recordReads(requests []*wire.Request) {
	for _, request := range requests {
		switch request.Operation.(type) {
		case *wire.Request_Read, *wire.Request_Scan, *wire.Request_Traverse, *wire.Request_Query, *wire.Request_Feed:
			if s.unansweredReads == nil {
				s.unansweredReads = map[uint64]bool{}
			}
			s.unansweredReads[request.Id] = true
		}
	}
}

// addReadCredit returns the size of frames, which are about to be sent.
func (s *session) addReadCredit(frames []*wire.WatchFrame) (frameBytes int) {
	for _, frame := range frames {
		frameBytes += frame.SizeVT()
	}
	s.readCreditBytes = min(s.readCreditBytes+frameBytes, maxReadCreditBytes)
	return frameBytes
}

// deferLargeReads replaces the results that would overflow the connection's queue. The client asks for them again
// once it has received all that precedes their replacement, and so at the speed of its link.
func (s *session) deferLargeReads(responses []*wire.Response, getQueuedBytes func() int) {
	queuedBytes := -1
	for index, response := range responses {
		isRead := s.unansweredReads[response.Id]
		delete(s.unansweredReads, response.Id)
		if !isRead && response.Refresh == nil && response.Call == nil && response.Grant == nil && len(response.Failure.GetItems()) == 0 {
			continue
		}
		size := response.SizeVT()
		if size <= tinyReadBytes || response.Feed != nil && len(response.Feed.Page) == 0 { // it may have changed a consumer
			continue
		}
		if queuedBytes < 0 {
			queuedBytes = getQueuedBytes()
		}
		backlogBytes := s.server.output.weighBacklog(queuedBytes)
		if size > smallReadBytes && s.server.output.isFull() {
			s.server.output.evictStalledClients(s.instance)
		}
		switch {
		case backlogBytes < maxReadQueueBytes, size <= smallReadBytes && s.server.output.hasRoomForSmallResult(queuedBytes):
			queuedBytes, s.deferredReadCount = queuedBytes+size, 0
		case s.readCreditBytes > 0 && backlogBytes < maxSharedQueueBytes:
			queuedBytes, s.deferredReadCount, s.readCreditBytes = queuedBytes+size, 0, s.readCreditBytes-size
		case s.deferredReadCount < maxDeferredReads:
			s.deferredReadCount++
			responses[index] = s.deferResponse(response)
		}
	}
}

// deferResponse returns a small replacement of response.
func (s *session) deferResponse(response *wire.Response) *wire.Response {
	replacement := &wire.Response{Id: response.Id, Failure: deferredReadFailure}
	switch {
	case response.Failure != nil:
		response.Failure = dropCopies(response.Failure)
		return response
	case response.Grant != nil: // the lock's runs read the objects and scan the ranges themselves
		response.Grant = response.Grant.CloneVT()
		for _, item := range response.Items {
			response.Grant.StaleKeys = append(response.Grant.StaleKeys, item.Key)
		}
		response.Items, response.Pages = nil, nil
		return response
	case response.Refresh != nil:
		return cmp.Or(s.instance.node.DeferRefresh(s.id, response), replacement)
	case response.Feed != nil: // a repeated receive gets the same lease
		replacement.Feed = &wire.FeedResponse{IsDeferred: true}
	case response.Call.GetIsCommitted(): // it must not run again (C1); Resolve returns its result
		replacement.Failure = deferredCallFailure
	}
	return replacement
}

// dropCopies returns failure with only the keys of its items, which the client then reads again.
func dropCopies(failure *wire.Failure) *wire.Failure {
	items := failure.Items
	failure.Items = nil
	dropped := failure.CloneVT()
	failure.Items = items
	for _, item := range items {
		dropped.StaleKeys = append(dropped.StaleKeys, item.Key)
	}
	return dropped
}
