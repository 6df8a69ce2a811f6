package feed

import (
	"cmp"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// maxOfferWait is how long a session server waits for a partition's first transaction, before it reports how far it has read.
const maxOfferWait = 500 * time.Millisecond

// clientReceive is a client's receive, at its session server. For a partition, that server reads the transactions (partition.go).
type clientReceive struct {
	service     *Service
	request     *wire.FeedRequest
	deadline    time.Duration
	isAbandoned func() bool
	reply       replyFunc
}

func (s *Service) serveReceive(request *wire.FeedRequest, isAbandoned func() bool, reply replyFunc) {
	r := &clientReceive{service: s, request: request, deadline: s.Process.Now + request.GetWait(), isAbandoned: isAbandoned, reply: reply}
	r.askTable(nil, r.handleOffer)
}

func (r *clientReceive) getRemainingWait() time.Duration {
	return max(r.deadline-r.service.Process.Now, 0)
}

// askTable passes each response that has no failure to handle. finished is a range that this server has read, or nil.
func (r *clientReceive) askTable(finished *wire.PartitionRange, handle func(*wire.FeedResponse)) {
	request := r.request.CloneVT()
	request.Receive.Range, request.Receive.WaitMs = finished, uint32(r.getRemainingWait().Milliseconds())
	r.service.forwardToTable(request, func(response *wire.Response) {
		if response.Failure != nil {
			r.reply(response)
		} else {
			handle(response.Feed)
		}
	})
}

// handleOffer reads from the offered cursor, or again the range that another copy of the request has leased. Any other response is final.
func (r *clientReceive) handleOffer(response *wire.FeedResponse) {
	offer := response.GetRange()
	if offer == nil {
		r.sendPage(response.GetPage())
		return
	}
	started := &read{
		selection: newConsumerSelection(offer.Consumer), isAbandoned: r.isAbandoned,
		done: func(finished *read, failure *wire.Failure) { r.finishRead(offer, finished, failure) },
	}
	if offer.Lease != 0 {
		started.through, _ = r.service.parseCursor(offer.Through) // the table has formatted it
	} else {
		started.limit, started.wait = int(cmp.Or(r.request.Receive.Limit, wire.DefaultReceiveLimit)), min(r.getRemainingWait(), maxOfferWait)
		started.isPolling = started.wait > 0
	}
	filter := wire.NewChangeFilter(&wire.ReadFeedRequest{PartitionIndex: r.request.Receive.GetPartition(), PartitionCount: offer.Consumer.PartitionCount})
	r.service.fetchers.getFetcher(filter, false).startRead(offer.After, started)
}

func (r *clientReceive) finishRead(offer *wire.PartitionRange, finished *read, failure *wire.Failure) {
	sendLease := func(lease uint64) {
		r.service.Process.Counters.FeedTransactions += uint64(finished.transactionCount)
		r.sendPage(finished.encodePage(&wire.FeedPage{Lease: lease}))
	}
	switch {
	case failure != nil:
		r.reply(&wire.Response{Failure: failure})
	case offer.Lease != 0 && finished.hasMore:
		r.reply(newRefusal(wire.Code_CODE_RETRY, "the leased transactions cannot be read again now"))
	case offer.Lease != 0:
		sendLease(offer.Lease)
	default:
		read := &wire.PartitionRange{
			Version: offer.Version, After: offer.After, Through: r.service.formatCursor(finished.position), IsEmpty: finished.transactionCount == 0,
		}
		r.askTable(read, func(response *wire.FeedResponse) {
			switch granted := response.GetRange(); {
			case granted.GetLease() != 0 && granted.Version == read.Version && granted.After == read.After && granted.Through == read.Through:
				sendLease(granted.Lease)
			case !read.IsEmpty || len(response.GetPage()) > 0:
				r.handleOffer(response)
			case r.getRemainingWait() > 0 && !r.isAbandoned():
				r.askTable(nil, r.handleOffer)
			default:
				r.sendPage(wire.Encode(&wire.FeedPage{HasMore: finished.hasMore}))
			}
		})
	}
}

func (r *clientReceive) sendPage(encodedPage []byte) {
	if r.isAbandoned() {
		r.service.releaseAbandonedLease(r.request, encodedPage)
	}
	r.reply(&wire.Response{Feed: &wire.FeedResponse{Page: encodedPage}})
}

// releaseAbandonedLease ends the lease of encodedPage, if it has one. A repeated receive may have another under the same receipt.
func (s *Service) releaseAbandonedLease(request *wire.FeedRequest, encodedPage []byte) {
	var page wire.FeedPage
	if page.UnmarshalVTUnsafe(encodedPage) != nil || page.Lease == 0 {
		return
	}
	release := &wire.SettleRequest{
		Consumer: request.Receive.Consumer, Settlement: wire.Settlement_SETTLEMENT_RELEASE, Lease: page.Lease, Receipt: request.Receive.Receipt,
	}
	s.forwardToTable(&wire.FeedRequest{Settle: release, Caller: request.Caller}, func(*wire.Response) {})
}
