package participant

import (
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/storage"
)

// maxUncontendedKeys is the most keys of a read that is answered without a request and its lock entries.
const maxUncontendedKeys = 16

// itemBuffer has the items of the response that is being built. A response is encoded before the next is begun.
type itemBuffer struct {
	items     [maxUncontendedKeys]wire.Item
	pointers  [maxUncontendedKeys]*wire.Item
	referents [maxReferents]wire.Item
}

// readUncontended is the common case of evaluateRead: a few known, small bodies that nobody has claimed.
func (l *leader) readUncontended(from uint32, message *wire.ShardRequest) bool {
	read := message.Read
	if len(read.GetKeys()) == 0 || len(read.Keys) > maxUncontendedKeys || len(read.Counters) != 0 ||
		read.Mode == wire.ReadMode_READ_MODE_HOLD || message.View != nil {
		return false
	}
	keyHashes := make([]uint64, 0, maxUncontendedKeys)
	for _, key := range read.Keys {
		keyHashes = append(keyHashes, keyspace.HashKey(key))
	}
	l.prefetchBodies(len(keyHashes), func(index int) uint64 { return keyHashes[index] })
	if usesIntents(read) && slices.ContainsFunc(keyHashes, l.hasIntent) {
		return false
	}
	bodies, byteCount := make([]Body, 0, 4), 0
	for _, key := range read.Keys {
		body, found := l.findUnlockedBody(key)
		byteCount += len(body.Content)
		if _, isElsewhere := l.findOtherShard(key, body); !found || isElsewhere || byteCount >= largeReadBytes {
			return false
		}
		bodies = append(bodies, body)
	}
	buffer := &l.executor.builtItems
	for index, key := range read.Keys {
		buffer.pointers[index] = l.fillBodyItem(&buffer.items[index], key, bodies[index], getSubscriber(read, from))
		if usesIntents(read) {
			l.executor.intents.RecordRead(keyHashes[index], l.executor.Process.Now)
		}
	}
	l.sendItems(from, message, buffer.pointers[:len(bodies)], nil)
	return true
}

// validateUncontended is the common case of evaluateValidation: cached, current bodies that nobody is using.
func (l *leader) validateUncontended(from uint32, message *wire.ShardRequest) bool {
	if message.Validate == nil || len(message.Validate.Ranges) > 0 || message.Transaction != 0 ||
		message.UnchangedSince != nil || message.HasWait {
		return false
	}
	isSmall := len(message.Validate.Reads) <= maxUncontendedKeys
	for _, read := range message.Validate.Reads {
		if isSmall && l.hasIntent(keyspace.HashKey(read.Key)) {
			return false
		}
		if read.Counter != "" || read.Absent || read.SpeculativeBallot != 0 || l.locks.Find(read.Key) != nil {
			return false
		}
		if stored, _ := l.partition.Get(storage.Bodies, read.Key); stored == nil || mustDecodeBody(stored).Version != read.Version {
			return false
		}
	}
	l.sendOnceConfirmed(from, message, &wire.ShardResponse{})
	return true
}
