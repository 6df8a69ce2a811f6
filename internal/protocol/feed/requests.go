package feed

import (
	"cmp"
	"slices"
	"strings"

	"github.com/dalmoor-freight/qgraph/internal/base/feedcursor"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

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
			return versionedTable{stored}.applyDeletion(request, response)
		}, replyUnlessFailed(reply, func() { reply(&wire.Response{Feed: response}) }))
	case request.ListConsumers:
		t.serveList(request.Caller, reply)
	case t.findPartitions(request.GetConsumerName()) != nil:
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
	partitions := t.findPartitions(request.GetConsumerName())
	if partitions == nil {
		reply(&wire.Response{Failure: newNotFoundFailure(request.GetConsumerName())})
		return
	}
	if failure := checkRights(partitions[0].stored, request.Caller); failure != nil {
		reply(&wire.Response{Failure: failure})
		return
	}
	if request.Receive != nil {
		startReceive(partitions, request, reply)
		return
	}
	partition := int(request.Settle.Partition)
	if request.Settle.Lease != 0 {
		partition = int(request.Settle.Lease & leasePartitionMask)
	}
	c := partitions[min(partition, len(partitions)-1)] // it has no lease of another partition
	response := &wire.Response{Feed: &wire.FeedResponse{IsLeaseLost: !c.settle(request.Settle)}}
	if request.Settle.Settlement != wire.Settlement_SETTLEMENT_ACKNOWLEDGE || !c.hasUnsavedCursor() {
		reply(response)
		return
	}
	t.queueEdit(nil, replyUnlessFailed(reply, func() { reply(response) }))
}

func startReceive(partitions []*consumer, request *wire.FeedRequest, reply replyFunc) {
	switch receive, count := request.Receive, uint32(len(partitions)); {
	case receive.PartitionCount != 0 && receive.PartitionCount != count:
		reply(&wire.Response{Feed: &wire.FeedResponse{Page: wire.Encode(&wire.FeedPage{PartitionCount: count})}})
	case receive.Partition == nil && count > 1 || receive.GetPartition() >= count:
		reply(newRefusal(wire.Code_CODE_INVALID, "a receive of consumer %q must name a partition from 0 to %d", receive.Consumer, count-1))
	default:
		partitions[receive.GetPartition()].handleReceive(request, reply)
	}
}

func checkRights(stored *wire.Consumer, caller *wire.FeedCaller) *wire.Failure {
	return cmp.Or(checkOwner(stored, caller), checkPrefixes(caller, newConsumerSelection(stored).prefixes))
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

// applyDeletion sets one of the versions in response, unless it fails.
func (t versionedTable) applyDeletion(request *wire.FeedRequest, response *wire.FeedResponse) *wire.Failure {
	name, expectedVersion := request.DeleteConsumer, request.ExpectedVersion
	existing := t.findConsumer(name)
	if existing == nil {
		t.recordDeletion(name)
		return newNotFoundFailure(name)
	}
	if failure := checkOwner(existing, request.Caller); failure != nil {
		return failure
	}
	switch {
	case t.isCurrent(name, expectedVersion):
		t.Consumers = slices.DeleteFunc(t.Consumers, func(c *wire.Consumer) bool { return c == existing })
		t.recordDeletion(name)
		response.Version = t.GetVersion()
	case expectedVersion >= existing.Version: // after a lost response, a client takes CurrentVersion to mean that its consumer is gone
		return wire.NewFailure(wire.Code_CODE_STALE, "another request about consumer %q has preceded its deletion", name)
	default:
		response.CurrentVersion = t.getCurrentVersion(name)
	}
	return nil
}

// applyPut stores added, unless an equal consumer may stay. It sets one of the versions in response, unless it fails.
func (t versionedTable) applyPut(request *wire.FeedRequest, added *wire.Consumer, cursorFailure *wire.Failure, response *wire.FeedResponse) *wire.Failure {
	put, existing := request.PutConsumer, t.findConsumer(added.Name)
	if existing != nil {
		if failure := checkOwner(existing, request.Caller); failure != nil {
			return failure
		}
		added.Owner = cmp.Or(put.Consumer.Owner, existing.Owner)
	}
	switch {
	case existing != nil && put.RequestId != 0 && existing.RequestId == put.RequestId: // another copy has applied
	case existing != nil && !put.Replaces:
		existing.RequestVersion = t.raiseVersion()
		if !hasSameDelivery(existing, added) {
			return wire.NewFailure(wire.Code_CODE_INVALID, "consumer %q exists, with the prefixes %q and shared=%t, the excluded prefixes %q and partitions=%d",
				added.Name, existing.Prefixes, existing.IsShared, existing.ExcludedPrefixes, existing.CountPartitions())
		}
	case put.RequiresUndeletedName && t.mayHaveBeenDeleted(added.Name):
		return wire.NewFailure(wire.Code_CODE_INVALID,
			"consumer %q may have been deleted after this request was sent, so it needs an expectedVersion: the version in the list of consumers", added.Name)
	case !t.isCurrent(added.Name, request.ExpectedVersion):
		response.CurrentVersion = t.getCurrentVersion(added.Name)
		return nil
	default:
		added.Version = t.raiseVersion()
		if existing != nil {
			existing.RequestVersion = added.Version // in case it stays
		}
		if cursorFailure != nil {
			return cursorFailure
		}
		if failure := t.insertConsumer(added, request.Caller); failure != nil {
			return failure
		}
	}
	response.Version = t.GetVersion()
	return nil
}

func (t *consumerTable) putConsumer(request *wire.FeedRequest, reply replyFunc) {
	put, caller, response := request.PutConsumer, request.Caller, new(wire.FeedResponse)
	requested := put.Consumer
	added := &wire.Consumer{
		RequestId: put.RequestId, Name: requested.Name, Owner: cmp.Or(requested.Owner, caller.GetName()),
		Prefixes: slices.Compact(slices.Sorted(slices.Values(requested.Prefixes))), IsShared: requested.IsShared, IsBackup: requested.IsBackup,
		ExcludedPrefixes: slices.Compact(slices.Sorted(slices.Values(requested.ExcludedPrefixes))),
	}
	if requested.PartitionCount > 1 {
		added.PartitionCount = requested.PartitionCount
	}
	if failure := checkRights(added, caller); failure != nil {
		reply(&wire.Response{Failure: failure})
		return
	}
	t.findCursor(cmp.Or(requested.Cursor, feedcursor.Latest), func(cursor feedcursor.Cursor, cursorFailure *wire.Failure) {
		setStoredCursors(added, slices.Repeat([]string{t.formatCursor(cursor)}, added.CountPartitions()))
		t.queueEdit(func(stored *wire.ConsumerTable) *wire.Failure {
			table := versionedTable{stored}
			failure := table.applyPut(request, added, cursorFailure, response)
			if !t.Process.Layout.HasVersion(wire.Version3) {
				table.dropRequestVersions()
			}
			return failure
		}, replyUnlessFailed(reply, func() {
			if partitions := t.findPartitions(added.Name); partitions != nil {
				added = t.describeConsumer(partitions)
			}
			if response.CurrentVersion == 0 {
				response.Consumers = []*wire.Consumer{added}
			}
			reply(&wire.Response{Feed: response})
		}))
	})
}

// insertConsumer stores added in place of any consumer with its name, unless that exceeds a limit.
func (t versionedTable) insertConsumer(added *wire.Consumer, caller *wire.FeedCaller) *wire.Failure {
	others := slices.DeleteFunc(slices.Clone(t.Consumers), func(c *wire.Consumer) bool { return c.Name == added.Name })
	index, _ := searchConsumer(t.ConsumerTable, added.Name)
	next, owned := &wire.ConsumerTable{Consumers: slices.Insert(others, index, added)}, new(wire.ConsumerTable)
	for _, c := range next.Consumers {
		if c.Owner == added.Owner {
			owned.Consumers = append(owned.Consumers, c)
		}
	}
	switch {
	case len(next.Consumers) > wire.MaxConsumerCount || next.SizeVT() > maxTableBytes:
		return wire.NewFailure(wire.Code_CODE_TOO_LARGE, "a cluster has at most %d consumers, of %d bytes together", wire.MaxConsumerCount, maxTableBytes)
	case (len(owned.Consumers) > maxOwnedConsumerCount || owned.SizeVT() > maxOwnedBytes) && !caller.GetIsAdmin():
		return wire.NewFailure(wire.Code_CODE_TOO_LARGE, "a principal has at most %d consumers, of %d bytes together", maxOwnedConsumerCount, maxOwnedBytes)
	}
	t.Consumers = next.Consumers
	return nil
}

// serveList marks the expired consumers, if it can find the earliest cursor.
func (t *consumerTable) serveList(caller *wire.FeedCaller, reply replyFunc) {
	t.findCursor(feedcursor.Earliest, func(earliest feedcursor.Cursor, cursorFailure *wire.Failure) {
		response := new(wire.FeedResponse)
		readVersion := func(stored *wire.ConsumerTable) *wire.Failure {
			response.Version = versionedTable{stored}.GetVersion()
			return nil
		}
		t.queueEdit(readVersion, replyUnlessFailed(reply, func() {
			response.Consumers = t.listConsumers(caller)
			for _, described := range response.Consumers {
				isBehind := cursorFailure == nil && findSlowest(t.findPartitions(described.Name)).cursor.GetCompleteTime() < earliest.Time
				described.IsExpired = described.IsExpired || isBehind || cursorFailure == retentionOff
			}
			reply(&wire.Response{Feed: response})
		}))
	})
}
