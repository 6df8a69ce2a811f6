package server

import (
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/timeouts"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

const (
	// While maxReadQueueBytes wait for a client, it gets no further result of over smallReadBytes.
	maxReadQueueBytes = maxClientQueueBytes / 4
	smallReadBytes    = 16 << 10
	// Watches refill the queue to 12 MiB. So each byte of their frames admits one byte of reads, up to
	// maxSharedQueueBytes. At most maxReadCreditBytes of that credit accumulate.
	maxSharedQueueBytes = 14 << 20
	maxReadCreditBytes  = 2 << 20
	// maxDeferredReads bounds the work for a client that sends reads and takes no response.
	maxDeferredReads = 1024
)

var deferredReadFailure = wire.NewFailure(wire.Code_CODE_RETRY, "the client has yet to receive its earlier responses")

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

// deferLargeReads replaces the results of reads that would overflow the connection's queue. The client repeats them
// once it has received all that precedes their refusal, and so at the speed of its link.
func (s *session) deferLargeReads(responses []*wire.Response, getQueuedBytes func() int) {
	queuedBytes := -1
	for index, response := range responses {
		isRead := s.unansweredReads[response.Id]
		if delete(s.unansweredReads, response.Id); !isRead || response.Refresh != nil { // a refresh changes the server's state
			continue
		}
		size := len(response.Feed.GetPage()) // a repeated receive gets the same lease
		for _, item := range response.Items {
			size += len(item.Key) + len(item.Content)
		}
		if size <= smallReadBytes {
			continue
		}
		if queuedBytes < 0 {
			queuedBytes = getQueuedBytes()
		}
		if queuedBytes < maxReadQueueBytes {
			queuedBytes, s.deferredReadCount = queuedBytes+size, 0
		} else if s.readCreditBytes > 0 && queuedBytes < maxSharedQueueBytes {
			queuedBytes, s.deferredReadCount, s.readCreditBytes = queuedBytes+size, 0, s.readCreditBytes-size
		} else if s.deferredReadCount < maxDeferredReads {
			s.deferredReadCount++
			responses[index] = &wire.Response{Id: response.Id, Failure: deferredReadFailure}
			if response.Feed != nil {
				responses[index].Feed = &wire.FeedResponse{IsDeferred: true}
			}
		}
	}
}
