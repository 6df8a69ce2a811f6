package wire

import (
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
)

// MaxPartReadBytes limits the keys, counter names and range bounds that a commit has read on one shard, because its
// vote logs them.
const MaxPartReadBytes = 32 << 20

// CheckRequest returns the reason why a client's request is malformed or too large, or nil. The
// protocol packages assume that every request has passed it.
func CheckRequest(request *Request, shardCount uint32) *Failure {
	c := checker{shardCount: shardCount}
	return c.checkRequest(request)
}

// CheckWorkerRequest is CheckRequest for the transactions that a server runs for function calls.
func CheckWorkerRequest(request *Request, shardCount uint32) *Failure {
	c := checker{shardCount: shardCount, allowsCalls: true}
	c.checkLimit("request size in bytes", request.SizeVT(), maxWorkerRequestBytes)
	return c.checkRequest(request)
}

func (c *checker) checkRequest(request *Request) *Failure {
	shardCount := c.shardCount
	switch operation := request.Operation.(type) {
	case *Request_Read:
		c.allowsWholeObjects = true
		c.checkRead(operation.Read)
	case *Request_Commit:
		commit := operation.Commit
		c.allowsAnyRef = commit.IsMaintenance
		c.checkParts(commit.Parts)
		c.checkLoggedReads(commit.Parts)
		c.checkGroupChanges(commit)
		c.checkMembers(commit)
		c.checkAnnotation(commit.Annotation)
		_, isPart := FindPart(commit.Parts, commit.GetRetainingShard())
		c.require(commit.RetainingShard == nil || isPart, "retaining_shard is not the shard of a part")
		c.require(c.allowsCalls || !commit.ReturnsVersions && commit.ContendedKey == "" && commit.Principal == "",
			"only servers set returns_versions, contended_key and principal")
		c.require(!commit.HasAdvisoryLock, "only servers set has_advisory_lock")
		c.require(commit.Transaction != 0 && commit.AttemptTime != 0, "commit has no transaction ID or attempt time")
	case *Request_Validate:
		c.allowsWholeObjects = true
		c.checkParts(operation.Validate.Parts)
		c.require(c.writtenCount == 0, "validate request has writes")
		c.checkRefresh(operation.Validate.Refresh)
		c.require(operation.Validate.UnchangedSince == nil || c.rangeCount == 0 && operation.Validate.Refresh == nil,
			"validate request has unchanged_since together with a range or with refresh")
	case *Request_Resolve:
		shards := operation.Resolve.Participants
		c.require(len(shards) > 0, "attempt has no participants")
		for i, shard := range shards {
			c.require(shard < shardCount && CanAppendParticipant(shards[:i], shard), "participants are not distinct, ascending shard numbers")
		}
	case *Request_Lock:
		c.checkLock(operation.Lock)
	case *Request_Call:
		return CheckCall(operation.Call, shardCount)
	case *Request_Scan:
		c.checkScan(operation.Scan)
	case *Request_Traverse:
		c.checkRead(operation.Traverse.toRead())
	case *Request_Query:
		c.checkQueryRequest(operation.Query)
	case *Request_Watch:
		c.checkWatch(operation.Watch)
	case *Request_Snapshot:
		snapshot := operation.Snapshot
		c.require(snapshot.Shard < shardCount && SnapshotStep_name[int32(snapshot.Step)] != "",
			"snapshot request names a shard or step that does not exist; use the qgraph program of the servers' release")
		c.checkRange(snapshot.Start, snapshot.End)
	case *Request_Feed:
		c.checkFeed(operation.Feed)
	case *Request_Routes:
		c.require(operation.Routes, "routes is false")
	case *Request_Admin, *Request_InstallCatalog, *Request_Indexes:
	default:
		c.require(false, "request must have exactly one operation that this server knows")
	}
	return c.failure
}

// checker keeps the first failure.
type checker struct {
	shardCount         uint32
	allowsCalls        bool
	allowsAnyRef       bool // a backup of the first release may have references that clients cannot write
	allowsWholeObjects bool
	failure            *Failure
	deltaBytes         int
	readCount          int
	rangeCount         int
	writtenCount       int
	writtenBytes       int
}

func (c *checker) require(condition bool, message string) {
	if !condition && c.failure == nil {
		c.failure = &Failure{Code: Code_CODE_INVALID, Message: message}
	}
}

func (c *checker) checkLimit(name string, value, limit int) {
	if value > limit {
		c.refuseExcess(name, value, limit)
	}
}

func (c *checker) refuseExcess(name string, value, limit int) {
	if c.failure == nil {
		c.failure = NewFailure(Code_CODE_TOO_LARGE, "%s is %d, over the limit of %d", name, value, limit)
	}
}

func (c *checker) checkKey(key string) {
	c.checkLimit("key size in bytes", len(key), keyspace.GetMaxKeyBytes(key))
	c.require(key != "" && utf8.ValidString(key), "key is empty or not valid UTF-8")
}

func (c *checker) checkKeyOfPart(part *Part, key string) {
	c.checkKey(key)
	c.require(keyspace.IsMovable(key) || keyspace.FindShard(key, c.shardCount) == part.Shard, "key does not belong to the shard of its part")
}

func (c *checker) checkCounterName(name string) {
	c.checkLimit("counter name size in bytes", len(name), keyspace.MaxCounterNameBytes)
	c.require(utf8.ValidString(name) || c.allowsWholeObjects && name == WholeObject, "counter name is not valid UTF-8")
}

func (c *checker) checkScan(scan *ScanRequest) {
	c.require(scan.GetShard() < c.shardCount, "scan names a shard that does not exist")
	c.checkRange(scan.GetStart(), scan.GetEnd())
}

func (c *checker) checkRange(start, end string) {
	// A bound may be a key followed by a zero byte.
	for _, bound := range [...]string{start, end} {
		c.checkLimit("range bound size in bytes", len(bound), keyspace.GetMaxKeyBytes(bound)+1)
	}
	c.require(end == "" || start <= end, "range ends before it starts")
}

func (c *checker) checkRead(read *ReadRequest) {
	c.require(len(read.Keys) > 0, "read has no keys")
	c.checkLimit("key count of one read", len(read.Keys), keyspace.MaxKeysPerRead)
	c.require(len(read.Counters) == 0 || len(read.Counters) == len(read.Keys), "counters is not parallel to keys")
	c.require(len(read.Locations) == 0 || len(read.Locations) == len(read.Keys), "locations is not parallel to keys")
	c.checkLimit("count of referent labels", len(read.ReferentLabels), maxReferentLabels)
	c.require(len(read.ReferentPositions) == 0 || len(read.ReferentPositions) == len(read.ReferentLabels),
		"referent_positions is not parallel to referent_labels")
	isUnknown := func(location uint32) bool { return location > c.shardCount }
	c.require(!isUnknown(read.NearbyLocation) && !slices.ContainsFunc(read.Locations, isUnknown), "a location names a shard that does not exist")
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
		c.require(len(part.Calls) == 0 || c.allowsCalls, "only servers list calls in a part")
		c.require(part.MeasuredBytes == nil, "only servers set measured_bytes")
		c.require(len(part.Origin) == 0, "only servers set origin")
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

func (c *checker) checkLoggedReads(parts []*Part) {
	for _, part := range parts {
		byteCount := 0
		for _, read := range part.Reads {
			byteCount += len(read.Key) + len(read.Counter)
		}
		for _, scanned := range part.Ranges {
			byteCount += len(scanned.Start) + len(scanned.End)
		}
		c.checkLimit("size in bytes of the keys read on one shard", byteCount, MaxPartReadBytes)
	}
}

// itemSet has the names of a part's changed items: a key and a counter, or "" for the body. The zero value is empty.
type itemSet struct {
	first      [8][2]string // for so few, comparing is faster than hashing
	firstCount int
	others     map[[2]string]bool
}

// add reports whether the item is new.
func (s *itemSet) add(key, counter string) bool {
	name := [2]string{key, counter}
	switch {
	case slices.Contains(s.first[:s.firstCount], name) || s.others[name]:
		return false
	case s.firstCount < len(s.first):
		s.first[s.firstCount] = name
		s.firstCount++
	case s.others == nil:
		s.others = map[[2]string]bool{name: true}
	default:
		s.others[name] = true
	}
	return true
}

func (c *checker) checkChanges(part *Part) {
	var changed itemSet
	for _, write := range part.Writes {
		c.checkKeyOfPart(part, write.Key)
		c.checkWrite(write)
		c.require(changed.add(write.Key, ""), "part writes one key twice")
		c.writtenCount++
	}
	for _, add := range part.Adds {
		c.checkKeyOfPart(part, add.Key)
		c.checkCounterName(add.Counter)
		c.require(add.Counter != "" && changed.add(add.Key, add.Counter), "counter name is empty or repeated")
		c.writtenBytes += len(add.Key) + len(add.Counter)
		if changed.add(add.Key, "") {
			c.writtenCount++
		}
	}
}

func (c *checker) checkGroupChanges(commit *Commit) {
	c.checkLimit("count of group changes", len(commit.GroupChanges), keyspace.MaxWrittenObjects)
	isChanged := map[string]bool{}
	for _, change := range commit.GroupChanges {
		c.checkKey(change.Key)
		c.require(keyspace.IsMovable(change.Key) && !isChanged[change.Key], "group change is repeated, or its key cannot move")
		isChanged[change.Key] = true
	}
}

func (c *checker) checkWrite(write *Write) {
	c.require(write.Relocation == nil && len(write.Placement) == 0 && write.Previous == nil, "only servers set relocation, placement and previous")
	c.checkLimit("object size in bytes", len(write.Content), keyspace.MaxObjectBytes)
	c.writtenBytes += len(write.Content)
	c.require(len(write.RefEdits) == 0 || len(write.Content) == 0 && !write.Delete && !write.ClearCounters, "write has both ref_edits and a replacement")
	c.checkContent(write.Key, write.Content)
	c.checkIndexing(write)
	for _, edit := range write.RefEdits {
		if edit.Remove || edit.Ref == nil {
			c.checkRef(edit.Ref)
		} else {
			c.checkStoredRef(write.Key, edit.Ref)
		}
		c.writtenBytes += edit.SizeVT()
	}
}

// checkStoredRef also requires what an import of the object with key would.
func (c *checker) checkStoredRef(key string, ref *Ref) {
	c.checkRef(ref)
	c.require(len(ref.unknownFields) == 0, "reference has an unknown field")
	if !c.allowsAnyRef {
		c.checkLimit("reference label size in bytes", len(ref.Label), keyspace.MaxKeyBytes)
		c.require(!strings.HasPrefix(ref.Key, keyspace.SystemPrefix) || strings.HasPrefix(key, keyspace.SystemPrefix),
			"the key of a reference starts with a NUL byte")
	}
}

func (c *checker) checkRef(ref *Ref) {
	c.checkKey(ref.GetKey())
	c.require(utf8.ValidString(ref.GetLabel()), "reference label is not valid UTF-8")
}
