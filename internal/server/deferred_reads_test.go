package server

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func TestOnlyReadsAreDeferred(t *testing.T) {
	s, items := newUnconnectedSession(), []*wire.Item{{Content: make([]byte, 2*smallReadBytes)}}
	s.recordReads([]*wire.Request{
		{Id: 1, Operation: &wire.Request_Read{}}, {Id: 2, Operation: &wire.Request_Commit{}}, {Id: 3, Operation: &wire.Request_Call{}},
	})
	responses := []*wire.Response{{Id: 1, Items: items}, {Id: 2, Items: items}, {Id: 3, Items: items}}
	s.deferLargeReads(responses, func() int { return maxReadQueueBytes })
	for _, response := range responses {
		if isDeferred := response.Failure != nil; isDeferred != (response.Id == 1) {
			t.Errorf("request %d has the failure %v, expected one only for the read", response.Id, response.Failure)
		}
	}
	if len(s.unansweredReads) > 0 {
		t.Errorf("the session still has the reads %v", s.unansweredReads)
	}
}

// The results that are no longer deferred overflow the queue, which closes the connection.
func TestDeferralEndsForAClientThatReadsNothing(t *testing.T) {
	s, items := newUnconnectedSession(), []*wire.Item{{Content: make([]byte, 2*smallReadBytes)}}
	for id := uint64(1); id <= maxDeferredReads+1; id++ {
		s.recordReads([]*wire.Request{{Id: id, Operation: &wire.Request_Read{}}})
		responses := []*wire.Response{{Id: id, Items: items}}
		s.deferLargeReads(responses, func() int { return maxReadQueueBytes })
		if isDeferred := responses[0].Failure != nil; isDeferred != (id <= maxDeferredReads) {
			t.Fatalf("read %d has the failure %v, expected one for exactly the first %d", id, responses[0].Failure, maxDeferredReads)
		}
	}
}

func TestPagesOfTheFeedAreDeferredBeyondTheQueueLimit(t *testing.T) {
	s, page := newUnconnectedSession(), &wire.FeedResponse{Page: make([]byte, maxReadQueueBytes)}
	s.recordReads([]*wire.Request{{Id: 1, Operation: &wire.Request_Feed{}}, {Id: 2, Operation: &wire.Request_Feed{}}})
	responses := []*wire.Response{{Id: 1, Feed: page}, {Id: 2, Feed: page}}
	s.deferLargeReads(responses, func() int { return 0 })
	if responses[0].Feed != page || responses[1].Failure.GetCode() != wire.Code_CODE_RETRY || !responses[1].Feed.GetIsDeferred() {
		t.Errorf("the failures are %v and %v, expected only the second page to be deferred", responses[0].Failure, responses[1].Failure)
	}
}

func TestDeferredGrantHasTheKeysOfAllItsCopies(t *testing.T) {
	items := []*wire.Item{{Key: "large", Content: make([]byte, maxReadQueueBytes)}, {Key: "small"}}
	var responses []*wire.Response
	for id := uint64(1); id <= 2; id++ {
		grant := &wire.LockGrant{Lock: id, StaleKeys: []string{"stale"}}
		responses = append(responses, &wire.Response{Id: id, Grant: grant, Items: items, Pages: []*wire.ScannedPage{{}}})
	}
	expected := []*wire.Response{
		responses[0].CloneVT(), {Id: 2, Grant: &wire.LockGrant{Lock: 2, StaleKeys: []string{"stale", "large", "small"}}},
	}
	newUnconnectedSession().deferLargeReads(responses, func() int { return 0 })
	for index, response := range responses {
		if !proto.Equal(response, expected[index]) {
			t.Errorf("response %d has the grant %v, %d items and %d pages, expected %v, %d and %d", response.Id, response.Grant,
				len(response.Items), len(response.Pages), expected[index].Grant, len(expected[index].Items), len(expected[index].Pages))
		}
	}
}

// The link carries 256 KiB per step. Watches fill the queue as package frontend lets them, and reads ask for more than the link carries.
func TestWatchesAndReadsShareASaturatedLink(t *testing.T) {
	const stepCount, stepBytes, itemBytes, watchQueueBytes = 1000, 256 << 10, 64 << 10, 12 << 20
	s, items := newUnconnectedSession(), []*wire.Item{{Content: make([]byte, itemBytes)}}
	queuedBytes, readBytes, watchBytes := watchQueueBytes, 0, 0
	for range stepCount {
		for queuedBytes -= stepBytes; queuedBytes < watchQueueBytes; watchBytes += itemBytes {
			queuedBytes += s.addReadCredit([]*wire.WatchFrame{{Items: items}})
		}
		for range 2 * stepBytes / itemBytes {
			s.recordReads([]*wire.Request{{Id: 1, Operation: &wire.Request_Read{}}})
			responses := []*wire.Response{{Id: 1, Items: items}}
			if s.deferLargeReads(responses, func() int { return queuedBytes }); responses[0].Failure == nil {
				queuedBytes, readBytes = queuedBytes+itemBytes, readBytes+itemBytes
			}
		}
		if queuedBytes > maxClientQueueBytes/2 {
			t.Fatalf("the queue has %d bytes, which leaves no room for a frame of 16 MiB", queuedBytes)
		}
	}
	if minBytes := stepCount * stepBytes / 3; readBytes < minBytes || watchBytes < minBytes {
		t.Errorf("reads got %d bytes and watches %d, expected at least %d each", readBytes, watchBytes, minBytes)
	}
}
