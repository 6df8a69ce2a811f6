package callworker

import (
	"cmp"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// A batch is full at these sizes. They keep it far below the limits of a transaction.
const (
	maxBatchCalls = 256
	maxBatchKeys  = 2000
	maxBatchBytes = 1 << 20
)

type batchState uint8

const (
	batchOpen batchState = iota // takes further calls while its predecessors commit
	batchSealed
	batchFinished
)

// batch is the calls that commit as one attempt. Its queue's mutex guards it.
type batch struct {
	state   batchState
	members []*call // in serial order
	objects []*object
	clock   []byte // of the commit

	// Only a batch that has been open uses these.
	objectsByKey map[string]*object
	byteCount    int
	predecessors []*batch
	deferred     []*call // run again once the predecessors have finished
	wake         chan struct{}

	// A fallback batch has only these. It stands for calls that run as ordinary transactions.
	startedAt     time.Duration
	isOverdue     bool            // no call waits for it, until another one joins it
	fallbackKeys  map[string]bool // that they change
	fallbackCount int             // of unfinished calls
	progressAt    time.Duration   // when the last one finished
}

func (b *batch) isFinished() bool { return b.state == batchFinished }

// isFull accepts a nil b.
func (b *batch) isFull() bool {
	return b != nil && (len(b.members) >= maxBatchCalls || len(b.objects) >= maxBatchKeys || b.byteCount >= maxBatchBytes)
}

// countCalls accepts a nil b.
func (b *batch) countCalls() int {
	if b == nil {
		return 0
	}
	return len(b.members) + len(b.deferred)
}

func (b *batch) hasWrites() bool { return slices.ContainsFunc(b.members, (*call).hasWrites) }

// canAdd reports whether the open batch b has room for c, and whether both have read the same versions of the keys
// that no member changes.
func (b *batch) canAdd(c *call) bool {
	for i := range c.accesses {
		access := &c.accesses[i]
		o := b.objectsByKey[access.Key]
		if o == nil || o.HasChange() || !access.IsRead {
			continue
		}
		hasSameSource := o.source != nil && o.source.hasVersion(o.Version) && o.source.hasVersion(access.Version)
		if o.IsAbsent != access.IsAbsent || o.Version != access.Version && !hasSameSource {
			return false
		}
	}
	return !b.isFull()
}

// addMember merges the run of c, which has passed v.checkAccess, into b and v. Its puts get provisionalVersion.
func (b *batch) addMember(c *call, v *overlay, provisionalVersion uint64) {
	b.members, b.byteCount = append(b.members, c), b.byteCount+len(c.result)
	var unused []object
	for i := range c.accesses {
		access := &c.accesses[i]
		o := b.objectsByKey[access.Key]
		if o != nil && o.IsPut && access.IsPut {
			o.overwritten = append(o.overwritten, wire.Body{Content: o.Content, Exists: true})
		}
		if o == nil {
			if len(unused) == 0 {
				unused = make([]object, len(c.accesses)-i)
				b.objects = slices.Grow(b.objects, len(unused))
			}
			o, unused = &unused[0], unused[1:]
			*o = object{Access: *access, batch: b, source: v.writes[access.Key]}
			b.objects, b.byteCount = append(b.objects, o), b.byteCount+len(o.Key)+len(o.Content)
			if b.objectsByKey != nil {
				b.objectsByKey[o.Key] = o
			}
		}
		if o.GroupChange = cmp.Or(access.GroupChange, o.GroupChange); access.IsPut {
			b.byteCount += len(access.Content) - len(o.Content)
			o.IsPut, o.Content, o.provisionalVersion = true, access.Content, provisionalVersion
		}
		o.IsDelete, o.ClearsCounters = o.IsDelete || access.IsDelete, o.ClearsCounters || access.ClearsCounters
		v.indexObject(o)
	}
}

// seal follows the end of all predecessors. It gives the reads of their writes the committed versions and shards.
func (b *batch) seal() {
	for _, o := range b.objects {
		source := o.source
		if source != nil && source.committedVersion != 0 && (!o.IsRead || source.hasVersion(o.Version)) {
			o.Version, o.Shard, o.Location = source.committedVersion, source.Shard, source.Location
		}
		o.source = nil
	}
	b.state, b.predecessors = batchSealed, nil
}

// buildParts returns the reads and writes of the sealed batch b.
func (b *batch) buildParts(indexing *wire.IndexingBuilder) (parts []*wire.Part, groupChanges []*wire.GroupChange) {
	reads, writes := make([]wire.Read, len(b.objects)), make([]wire.Write, len(b.objects))
	for i, o := range b.objects {
		part := wire.OpenPart(&parts, o.Shard)
		if i == 0 { // most objects are on one shard
			part.Reads, part.Writes = make([]*wire.Read, 0, len(reads)), make([]*wire.Write, 0, len(writes))
		}
		if read := &reads[i]; o.IsRead {
			read.Key, read.Version, read.Absent = o.Key, o.Version, o.IsAbsent
			part.Reads = append(part.Reads, read)
		}
		if write := &writes[i]; o.IsPut || o.IsDelete {
			write.Key, write.Content, write.Delete = o.Key, o.Content, o.IsDelete
			write.ClearCounters = o.ClearsCounters && o.IsPut
			if o.Previous != nil {
				indexing.SetPrevious(write, *o.Previous)
			}
			indexing.AddOverwritten(write, o.overwritten...)
			part.Writes = append(part.Writes, write)
		}
		if o.GroupChange != nil {
			groupChanges = append(groupChanges, o.GroupChange)
		}
	}
	return parts, groupChanges
}

// recordVersions takes the response to the commit of b, whose parts were on shards. It returns false if that lacks
// the version of a put, as after a failover.
func (b *batch) recordVersions(shards []uint32, response *wire.Response) (isComplete bool) {
	b.clock = response.Clock
	for _, item := range response.Items { // the front end has changed the parts
		if o := b.findObject(item.Key); o != nil && o.IsPut {
			o.committedVersion, o.Location, o.Shard = item.Version, item.Location, wire.DecodeLocation(item.Location, 0)
		}
	}
	isComplete = true
	for _, o := range b.objects {
		if o.IsPut && len(response.Versions) == len(shards) {
			index, _ := slices.BinarySearch(shards, o.Shard)
			o.committedVersion = response.Versions[index]
		}
		isComplete = isComplete && (!o.IsPut || o.committedVersion != 0)
	}
	return isComplete
}

func (b *batch) findObject(key string) *object {
	if b.objectsByKey != nil {
		return b.objectsByKey[key]
	}
	if index := slices.IndexFunc(b.objects, func(o *object) bool { return o.Key == key }); index >= 0 {
		return b.objects[index]
	}
	return nil
}
