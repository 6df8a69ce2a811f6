package wire

import (
	"unicode/utf8"

	"github.com/dalmoor-freight/qgraph/internal/keyspace"
)

// CheckRequest returns the reason why a client's request is malformed or too large, or nil. The
// protocol packages assume that every request has passed it.
func CheckRequest(request *Request, shardCount uint32) *Failure {
	c := checker{shardCount: shardCount}
	operationCount := 0
	if request.Read != nil {
		operationCount++
		c.checkRead(request.Read)
	}
	if request.Commit != nil {
		operationCount++
		c.checkParts(request.Commit.Parts)
		c.require(request.Commit.Transaction != 0 && request.Commit.AttemptTime != 0, "commit has no transaction ID or attempt time")
	}
	if request.Validate != nil {
		operationCount++
		c.checkParts(request.Validate.Parts)
		c.require(c.writtenCount == 0, "validate request has writes")
	}
	if request.Resolve != nil {
		operationCount++
		c.require(len(request.Resolve.Participants) > 0, "attempt has no participants")
		for i, shard := range request.Resolve.Participants {
			c.require(shard < shardCount && (i == 0 || shard > request.Resolve.Participants[i-1]), "participants are not ascending shard numbers")
		}
	}
	if request.Scan != nil {
		operationCount++
		c.require(request.Scan.Shard < shardCount, "scan names a shard that does not exist")
		c.checkRange(request.Scan.Start, request.Scan.End)
	}
	if request.Traverse != nil {
		operationCount++
		c.checkRead(&ReadRequest{Keys: request.Traverse.Keys})
	}
	if request.Watch != nil {
		operationCount++
		c.checkWatch(request.Watch)
	}
	if request.Routes {
		operationCount++
	}
	if request.Snapshot != nil {
		operationCount++
		c.require(request.Snapshot.Shard < shardCount && SnapshotStep_name[int32(request.Snapshot.Step)] != "", "snapshot request names a shard or step that does not exist")
		c.checkRange(request.Snapshot.Start, request.Snapshot.End)
	}
	if request.Admin != nil {
		operationCount++
	}
	c.require(operationCount == 1, "request must have exactly one operation")
	return c.failure
}

// checker keeps the first failure.
type checker struct {
	shardCount   uint32
	failure      *Failure
	readCount    int
	rangeCount   int
	writtenCount int
	writtenBytes int
}

func (c *checker) require(condition bool, message string) {
	if !condition && c.failure == nil {
		c.failure = &Failure{Code: Code_CODE_INVALID, Message: message}
	}
}

func (c *checker) checkLimit(name string, value, limit int) {
	if value > limit && c.failure == nil {
		c.failure = NewFailure(Code_CODE_TOO_LARGE, "%s is %d, over the limit of %d", name, value, limit)
	}
}

func (c *checker) checkKey(key string) {
	c.checkLimit("key size in bytes", len(key), keyspace.MaxKeyBytes)
	c.require(key != "" && utf8.ValidString(key), "key is empty or not valid UTF-8")
}

func (c *checker) checkKeyOfPart(part *Part, key string) {
	c.checkKey(key)
	c.require(keyspace.FindShard(key, c.shardCount) == part.Shard, "key does not belong to the shard of its part")
}

func (c *checker) checkCounterName(name string) {
	c.checkLimit("counter name size in bytes", len(name), keyspace.MaxCounterNameBytes)
	c.require(utf8.ValidString(name), "counter name is not valid UTF-8")
}

func (c *checker) checkRange(start, end string) {
	// A bound may be a key followed by a zero byte.
	c.checkLimit("range bound size in bytes", max(len(start), len(end)), keyspace.MaxKeyBytes+1)
	c.require(end == "" || start <= end, "range ends before it starts")
}

func (c *checker) checkRead(read *ReadRequest) {
	c.require(len(read.Keys) > 0, "read has no keys")
	c.checkLimit("key count of one read", len(read.Keys), keyspace.MaxKeysPerRead)
	c.require(len(read.Counters) == 0 || len(read.Counters) == len(read.Keys), "counters is not parallel to keys")
	for _, key := range read.Keys {
		c.checkKey(key)
	}
	for _, name := range read.Counters {
		c.checkCounterName(name)
	}
}

func (c *checker) checkParts(parts []*Part) {
	c.require(len(parts) > 0, "transaction has no parts")
	for i, part := range parts {
		c.require(part.Shard < c.shardCount && (i == 0 || part.Shard > parts[i-1].Shard), "parts are not in ascending shard order")
		c.readCount += len(part.Reads)
		c.rangeCount += len(part.Ranges)
		for _, read := range part.Reads {
			c.checkKeyOfPart(part, read.Key)
			c.checkCounterName(read.Counter)
		}
		for _, scanned := range part.Ranges {
			c.checkRange(scanned.Start, scanned.End)
		}
		c.checkChanges(part)
	}
	c.checkLimit("count of objects read", c.readCount, keyspace.MaxReadObjects)
	c.checkLimit("count of ranges scanned", c.rangeCount, keyspace.MaxReadObjects)
	c.checkLimit("count of objects written", c.writtenCount, keyspace.MaxWrittenObjects)
	c.checkLimit("size written in bytes", c.writtenBytes, keyspace.MaxWrittenBytes)
}

func (c *checker) checkChanges(part *Part) {
	// The map stays on the stack for a small part.
	changed := map[[2]string]bool{}
	for _, write := range part.Writes {
		c.checkKeyOfPart(part, write.Key)
		c.checkWrite(write)
		c.require(!changed[[2]string{write.Key}], "part writes one key twice")
		changed[[2]string{write.Key}] = true
		c.writtenCount++
	}
	for _, add := range part.Adds {
		c.checkKeyOfPart(part, add.Key)
		c.checkCounterName(add.Counter)
		c.require(add.Counter != "" && !changed[[2]string{add.Key, add.Counter}], "counter name is empty or repeated")
		changed[[2]string{add.Key, add.Counter}] = true
		c.writtenBytes += len(add.Key) + len(add.Counter)
		if !changed[[2]string{add.Key}] {
			changed[[2]string{add.Key}] = true
			c.writtenCount++
		}
	}
}

func (c *checker) checkWrite(write *Write) {
	c.checkLimit("object size in bytes", len(write.Content), keyspace.MaxObjectBytes)
	c.writtenBytes += len(write.Content)
	c.require(len(write.RefEdits) == 0 || len(write.Content) == 0 && !write.Delete && !write.ClearCounters, "write has both ref_edits and a replacement")
	if c.failure != nil {
		return // oversized content could decode into gigabytes of empty references
	}
	var content Content
	c.require(content.UnmarshalVTUnsafe(write.Content) == nil, "write has malformed content")
	for _, ref := range content.Refs {
		c.checkRef(ref)
	}
	for _, edit := range write.RefEdits {
		c.checkRef(edit.Ref)
		c.writtenBytes += edit.SizeVT()
	}
}

func (c *checker) checkRef(ref *Ref) {
	c.checkKey(ref.GetKey())
	c.require(utf8.ValidString(ref.GetLabel()), "reference label is not valid UTF-8")
}
