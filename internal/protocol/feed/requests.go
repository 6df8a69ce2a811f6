package feed

import (
	"cmp"
	"slices"
	"strings"

	"github.com/dalmoor-freight/qgraph/internal/base/feedcursor"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// A creation is repeated if more than maxListedDeletions consumers are deleted during its round trip.
const maxListedDeletions = 64

// handleRequest serves a client's request that concerns the consumers.
func (t *consumerTable) handleRequest(request *wire.FeedRequest, reply replyFunc) {
	switch {
	case !t.isLeader():
		reply(&wire.Response{Failure: notTableLeader})
	case request.PutConsumer != nil:
		t.putConsumer(request, reply)
	case request.DeleteConsumer != "":
		response := new(wire.FeedResponse)
		t.queueEdit(func(stored *wire.ConsumerTable) *wire.Failure {
			return deleteConsumer(stored, request, response)
		}, replyUnlessFailed(reply, func() { reply(&wire.Response{Feed: response}) }))
	case request.ListConsumers:
		t.serveList(request.Caller, reply)
	case t.findConsumer(request.GetConsumerName()) != nil:
		t.useConsumer(request, reply)
	default:
		t.queueEdit(nil, replyUnlessFailed(reply, func() { t.useConsumer(request, reply) }))
	}
}

func replyUnlessFailed(reply replyFunc, succeed func()) func(*wire.Failure) {
	return func(failure *wire.Failure) {
		if failure != nil {
			reply(&wire.Response{Failure: failure})
		} else {
			succeed()
		}
	}
}

// useConsumer serves a receive or a settlement. An acknowledgement is answered once the cursor is stored.
func (t *consumerTable) useConsumer(request *wire.FeedRequest, reply replyFunc) {
	c := t.findConsumer(request.GetConsumerName())
	if c == nil {
		reply(&wire.Response{Failure: newNotFoundFailure(request.GetConsumerName())})
		return
	}
	if failure := cmp.Or(checkOwner(c.stored, request.Caller), checkPrefixes(request.Caller, listPrefixes(c.stored))); failure != nil {
		reply(&wire.Response{Failure: failure})
		return
	}
	if request.Receive != nil {
		c.handleReceive(request, reply)
		return
	}
	response := &wire.Response{Feed: &wire.FeedResponse{IsLeaseLost: !c.settle(request.Settle)}}
	if request.Settle.Settlement != wire.Settlement_SETTLEMENT_ACKNOWLEDGE || !c.hasUnsavedCursor() {
		reply(response)
		return
	}
	t.queueEdit(nil, replyUnlessFailed(reply, func() { reply(response) }))
}

func newNotFoundFailure(name string) *wire.Failure {
	return wire.NewFailure(wire.Code_CODE_NOT_FOUND, "the cluster has no consumer %q", name)
}

func checkOwner(stored *wire.Consumer, caller *wire.FeedCaller) *wire.Failure {
	if caller.GetIsAdmin() || stored.Owner == caller.GetName() {
		return nil
	}
	return wire.NewFailure(wire.Code_CODE_PERMISSION_DENIED, "%q may not use consumer %q, which belongs to another principal", caller.GetName(), stored.Name)
}

func searchConsumer(stored *wire.ConsumerTable, name string) (index int, found bool) {
	return slices.BinarySearchFunc(stored.Consumers, name, func(c *wire.Consumer, name string) int { return strings.Compare(c.Name, name) })
}

// checkExpectedState reports whether request may change its consumer. Otherwise it sets response.CurrentState.
func checkExpectedState(stored *wire.ConsumerTable, request *wire.FeedRequest, response *wire.FeedResponse) bool {
	state := stored.DeletionCount + 1
	if index, found := searchConsumer(stored, request.GetConsumerName()); found {
		state = max(stored.Consumers[index].Id, 1)
	} else if hasOnlyOtherDeletions(stored, request) {
		return true
	}
	if state != request.ExpectedState {
		response.CurrentState = state
	}
	return state == request.ExpectedState
}

// hasOnlyOtherDeletions reports whether stored lists every deletion since request.ExpectedState, and none of its consumer.
func hasOnlyOtherDeletions(stored *wire.ConsumerTable, request *wire.FeedRequest) bool {
	state, hashes := stored.DeletionCount+1, stored.DeletedNameHashes
	if request.ExpectedState == 0 || request.ExpectedState > state || state-request.ExpectedState > uint64(len(hashes)) {
		return false
	}
	return !slices.Contains(hashes[len(hashes)-int(state-request.ExpectedState):], keyspace.HashKey(request.GetConsumerName()))
}

func deleteConsumer(stored *wire.ConsumerTable, request *wire.FeedRequest, response *wire.FeedResponse) *wire.Failure {
	index, found := searchConsumer(stored, request.DeleteConsumer)
	if !found {
		return newNotFoundFailure(request.DeleteConsumer)
	}
	if failure := checkOwner(stored.Consumers[index], request.Caller); failure != nil {
		return failure
	}
	if checkExpectedState(stored, request, response) {
		stored.Consumers = slices.Delete(stored.Consumers, index, index+1)
		stored.DeletionCount++
		hashes := append(stored.DeletedNameHashes, keyspace.HashKey(request.DeleteConsumer))
		stored.DeletedNameHashes = hashes[max(len(hashes)-maxListedDeletions, 0):]
	}
	return nil
}

func (t *consumerTable) putConsumer(request *wire.FeedRequest, reply replyFunc) {
	put, caller, response := request.PutConsumer, request.Caller, new(wire.FeedResponse)
	requested := put.Consumer
	added := &wire.Consumer{
		Id: t.Process.DrawID(), RequestId: put.RequestId, Name: requested.Name, Owner: cmp.Or(requested.Owner, caller.GetName()),
		Prefixes: slices.Compact(slices.Sorted(slices.Values(requested.Prefixes))), IsShared: requested.IsShared, IsBackup: requested.IsBackup,
	}
	if failure := cmp.Or(checkOwner(added, caller), checkPrefixes(caller, listPrefixes(added))); failure != nil {
		reply(&wire.Response{Failure: failure})
		return
	}
	t.findCursor(cmp.Or(requested.Cursor, feedcursor.Latest), func(cursor feedcursor.Cursor, cursorFailure *wire.Failure) {
		added.Cursor = t.formatCursor(cursor)
		t.queueEdit(func(stored *wire.ConsumerTable) *wire.Failure {
			index, found := searchConsumer(stored, added.Name)
			replaceConsumers := func(end int) *wire.Failure {
				if !checkExpectedState(stored, request, response) {
					return nil
				}
				return insertConsumer(stored, index, end, added, caller, cursorFailure)
			}
			if !found {
				return replaceConsumers(index)
			}
			existing := stored.Consumers[index]
			switch failure := checkOwner(existing, caller); {
			case failure != nil:
				return failure
			case put.RequestId != 0 && existing.RequestId == put.RequestId: // another copy has applied
			case put.Replaces:
				added.Owner = cmp.Or(requested.Owner, existing.Owner)
				return replaceConsumers(index + 1)
			case existing.IsShared != added.IsShared || !slices.Equal(existing.Prefixes, added.Prefixes):
				return wire.NewFailure(wire.Code_CODE_INVALID, "consumer %q exists, with the prefixes %q and shared=%t", added.Name, existing.Prefixes, existing.IsShared)
			}
			return nil
		}, replyUnlessFailed(reply, func() {
			if c := t.findConsumer(added.Name); c != nil {
				added = c.describe()
			}
			if response.CurrentState == 0 {
				response.Consumers = []*wire.Consumer{added}
			}
			reply(&wire.Response{Feed: response})
		}))
	})
}

// insertConsumer replaces the consumers in [start, end) by added, unless that exceeds a limit or cursorFailure is set.
func insertConsumer(stored *wire.ConsumerTable, start, end int, added *wire.Consumer, caller *wire.FeedCaller, cursorFailure *wire.Failure) *wire.Failure {
	next, ownedCount := &wire.ConsumerTable{Consumers: slices.Replace(slices.Clone(stored.Consumers), start, end, added)}, 0
	for _, c := range next.Consumers {
		if c.Owner == added.Owner {
			ownedCount++
		}
	}
	switch {
	case cursorFailure != nil:
		return cursorFailure
	case len(next.Consumers) > wire.MaxConsumerCount || next.SizeVT() > maxTableBytes:
		return wire.NewFailure(wire.Code_CODE_TOO_LARGE, "a cluster has at most %d consumers, of %d bytes together", wire.MaxConsumerCount, maxTableBytes)
	case ownedCount > maxOwnedConsumerCount && !caller.GetIsAdmin():
		return wire.NewFailure(wire.Code_CODE_TOO_LARGE, "a principal has at most %d consumers", maxOwnedConsumerCount)
	}
	stored.Consumers = next.Consumers
	return nil
}

// serveList marks the expired consumers, if it can find the earliest cursor.
func (t *consumerTable) serveList(caller *wire.FeedCaller, reply replyFunc) {
	t.findCursor(feedcursor.Earliest, func(earliest feedcursor.Cursor, cursorFailure *wire.Failure) {
		t.queueEdit(nil, replyUnlessFailed(reply, func() {
			consumers := t.listConsumers(caller)
			for _, described := range consumers {
				isBehind := cursorFailure == nil && t.findConsumer(described.Name).cursor.GetCompleteTime() < earliest.Time
				described.IsExpired = described.IsExpired || isBehind || cursorFailure == retentionOff
			}
			reply(&wire.Response{Feed: &wire.FeedResponse{Consumers: consumers}})
		}))
	})
}
