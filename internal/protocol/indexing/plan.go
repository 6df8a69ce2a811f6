// Package indexing adds the writes of index entries to a commit (H10, P7).
//
// The entries of a write follow from the body that it replaces. The front end takes that from the client's hint, or
// else reads it. The object's leader checks the result in each case.
package indexing

import (
	"cmp"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/index"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/affinity"
)

// maxEntryBytes bounds the entries that one commit changes.
const maxEntryBytes = index.MaxChangedEntryBytes

// An attempt with over maxRetriedEntryCount entries can stall event loops for so long that elections abort it. That depends on
// the machines, so it is refused only after maxLargeRetries (journal/write-of-many-entries-never-commits.md).
const (
	maxRetriedEntryCount = 200_000
	maxLargeRetries      = 10
)

// Plan has the entry writes of one commit. A nil Plan has none, and needs no read.
type Plan struct {
	catalog    *index.Catalog
	shardCount uint32
	// failure is the first reason to refuse the commit.
	failure *wire.Failure
	// retryCount is 0 for a restore and a standby, which cannot split an object.
	retryCount uint32

	// unknownWrites replace bodies that have to be read.
	unknownWrites []unknownWrite
	// bodyReads has the reads from which entries were derived.
	bodyReads []*wire.Part

	entryWrites  []*wire.Write
	entryBytes   int
	uniqueWrites map[string]*wire.Write // the same messages, by key
	// addedPartIndexes has the ascending positions of the commit's parts that only entries need.
	addedPartIndexes []int
	addedShards      []uint32 // of those parts
	retainingShard   uint32
}

type unknownWrite struct {
	*wire.Write
	shard uint32
}

// NewPlan derives the entries that need no read, and replaces the hints in commit. knownVersion is that of the
// client's wire.IndexedPrefixes.
func NewPlan(catalog *index.Catalog, commit *wire.Commit, knownVersion uint64, shardCount uint32) (p *Plan) {
	commit.CatalogVersion = catalog.GetVersion()
	batch := batchCheck{catalog: catalog, isDescribed: knownVersion == commit.CatalogVersion}
	for _, part := range commit.Parts {
		for _, write := range part.Writes {
			hint := write.Indexing
			write.Indexing = nil
			if commit.IsBatch && index.IsEntryKey(write.Key) {
				return &Plan{catalog: catalog, shardCount: shardCount, failure: unsafeBatch}
			}
			// Only the write of a move that changes the body has a hint.
			if !catalog.CoversKey(write.Key) || write.Relocation != nil && hint == nil {
				continue
			}
			if p == nil {
				if p = (&Plan{catalog: catalog, shardCount: shardCount}); !commit.IsMaintenance {
					p.retryCount = commit.RetryCount
				}
			}
			if commit.IsBatch && batch.mayHideViolation(write, hint) {
				p.failure = unsafeBatch
			}
			if previous := hint.GetPrevious(); previous != nil {
				p.deriveEntries(write, previous.BuildBody(write.Content))
			} else {
				p.unknownWrites = append(p.unknownWrites, unknownWrite{write, part.Shard})
			}
		}
	}
	return p
}

// dependsOnEdits reports whether the reference edits of write can change its entries in constraints.
func dependsOnEdits(catalog *index.Catalog, write *wire.Write) bool {
	return slices.ContainsFunc(write.RefEdits, func(edit *wire.RefEdit) bool {
		return slices.ContainsFunc(catalog.ListIndexes(), func(x *index.Index) bool {
			return x.IsConstraint() && x.CoversKey(write.Key) && x.DependsOnLabel(edit.Ref.Label)
		})
	})
}

// BuildRead returns the request for the bodies that AddBodies still needs, or nil.
func (p *Plan) BuildRead() (request *wire.ReadRequest) {
	if p == nil || p.failure != nil {
		return nil
	}
	for _, write := range p.unknownWrites {
		if request == nil {
			request = &wire.ReadRequest{SkipsCache: true}
		}
		request.Keys, request.Locations = append(request.Keys, write.Key), append(request.Locations, wire.EncodeLocation(write.shard))
	}
	return request
}

// AddBodies derives the entries of the writes that replace items.
func (p *Plan) AddBodies(items []*wire.Item) {
	itemsByKey := make(map[string]*wire.Item, len(items))
	for _, item := range items {
		itemsByKey[item.Key] = item
	}
	p.unknownWrites = slices.DeleteFunc(p.unknownWrites, func(write unknownWrite) bool {
		item := itemsByKey[write.Key]
		if item != nil {
			p.deriveEntries(write.Write, wire.Body{Content: item.Content, Exists: !item.Absent})
			part := wire.OpenPart(&p.bodyReads, write.shard)
			part.Reads = append(part.Reads, &wire.Read{Key: write.Key, Version: item.Version, Absent: item.Absent})
		}
		return item != nil
	})
}

func (p *Plan) deriveEntries(write *wire.Write, previous wire.Body) {
	if p.failure != nil {
		return
	}
	next := wire.Body{Content: write.Content, Exists: !write.Delete}
	if len(write.RefEdits) > 0 {
		if !previous.Exists || new(wire.Content).UnmarshalVTUnsafe(previous.Content) != nil {
			return // the leader refuses the edits or the hint
		}
		next.Content = wire.EditContent(previous.Content, write.RefEdits)
	}
	// The deletion of one object cannot be split. A client may give its server up during the derivation, so a count precedes that.
	isLimited := p.retryCount >= maxLargeRetries && (next.Exists || p.HasWrites())
	if isLimited && p.refuseEntryCount(p.catalog.CountChanges(write.Key, previous, next, maxRetriedEntryCount)) {
		return
	}
	changes, err := p.catalog.DeriveChanges(write.Key, previous, next)
	if err != nil {
		p.failure = index.NewEntryFailure(write.Key, err)
		return
	}
	digest := changes.ComputeDigest()
	if digest == nil {
		return
	}
	write.Indexing = &wire.WriteIndexing{ChangesDigest: digest}
	for _, entryKey := range changes.Removed {
		if entry := p.openEntryWrite(entryKey); entry.Indexing != nil {
			entry.Indexing.ReleasingKeys = append(entry.Indexing.ReleasingKeys, write.Key)
			p.entryBytes += len(write.Key)
		}
	}
	content := index.EncodeEntryContent(write.Key)
	for _, entryKey := range changes.Added {
		entry := p.openEntryWrite(entryKey)
		if !entry.Delete {
			name := p.catalog.FindByEntryKey(entryKey).Definition.Name
			p.failure = wire.NewUniqueViolation(name, write.Key, index.DecodeEntryContent(entry.Content))
		}
		entry.Delete, entry.Content = false, content
		p.entryBytes += len(content)
	}
	if p.entryBytes > maxEntryBytes {
		p.failure = wire.NewFailure(wire.Code_CODE_TOO_LARGE,
			"the transaction changes at least %d bytes of index entries; the limit is %d (32 MiB)", p.entryBytes, maxEntryBytes)
	}
	if isLimited && p.failure == nil {
		p.refuseEntryCount(len(p.entryWrites))
	}
}

// refuseEntryCount sets p.failure if entryCount exceeds maxRetriedEntryCount, and reports whether it does.
func (p *Plan) refuseEntryCount(entryCount int) bool {
	if entryCount <= maxRetriedEntryCount {
		return false
	}
	p.failure = wire.NewFailure(wire.Code_CODE_TOO_LARGE,
		"the transaction changes at least %d index entries, and %d attempts have failed; the limit for further attempts is %d entries",
		entryCount, p.retryCount, maxRetriedEntryCount)
	return true
}

// openEntryWrite returns the write of an entry, which is a deletion at first. Only a unique entry has several objects.
func (p *Plan) openEntryWrite(key string) *wire.Write {
	if write := p.uniqueWrites[key]; write != nil {
		return write
	}
	write := &wire.Write{Key: key, Delete: true}
	p.entryWrites, p.entryBytes = append(p.entryWrites, write), p.entryBytes+len(key)
	if index.IsUniqueEntryKey(key) {
		if p.uniqueWrites == nil {
			p.uniqueWrites = map[string]*wire.Write{}
		}
		p.uniqueWrites[key], write.Indexing = write, new(wire.WriteIndexing)
	}
	return write
}

// FindFailure returns the reason why commit must not start, or nil.
func (p *Plan) FindFailure(commit *wire.Commit) *wire.Failure {
	switch {
	case p == nil:
		return nil
	case commit.IsBatch && slices.ContainsFunc(p.entryWrites, isTransfer):
		return unsafeBatch
	}
	return p.failure
}

// GetBodyReads returns the reads of the replaced bodies, without which a failure because of their entries is not final (S8).
func (p *Plan) GetBodyReads() []*wire.Part { return p.bodyReads }

// HasWrites reports whether any entry changes.
func (p *Plan) HasWrites() bool { return p != nil && len(p.entryWrites) > 0 }

// ListPartitions returns the first few groups on whose shards entries change because of their values.
func (p *Plan) ListPartitions() (partitions []affinity.Partition) {
	const maxPartitionCount = 8
	for i := 0; p != nil && i < len(p.entryWrites) && len(partitions) < maxPartitionCount; i++ {
		group := p.catalog.FindEntryGroup(p.entryWrites[i].Key)
		if partition := (affinity.Partition{Shard: keyspace.FindGroupShard(group, p.shardCount), Group: group}); group != 0 && !slices.Contains(partitions, partition) {
			partitions = append(partitions, partition)
		}
	}
	return partitions
}

// AddWrites adds the entry writes to the parts of commit, and returns their number.
func (p *Plan) AddWrites(commit *wire.Commit) int {
	if !p.HasWrites() {
		return 0
	}
	named := commit.Parts
	commit.RetainingShard = cmp.Or(commit.RetainingShard, new(named[0].Shard))
	p.retainingShard = *commit.RetainingShard
	commit.Parts = append(make([]*wire.Part, 0, len(named)+2), named...)
	for _, write := range p.entryWrites {
		part := wire.OpenPart(&commit.Parts, keyspace.FindShard(write.Key, p.shardCount))
		part.Writes = append(part.Writes, write)
	}
	for i, part := range commit.Parts {
		if _, isNamed := wire.FindPart(named, part.Shard); !isNamed {
			p.addedPartIndexes, p.addedShards = append(p.addedPartIndexes, i), append(p.addedShards, part.Shard)
		}
	}
	return len(p.entryWrites)
}

// IsAddedShardUnavailable reports whether failure names an unavailable shard that only entries need.
func (p *Plan) IsAddedShardUnavailable(failure *wire.Failure) bool {
	return p != nil && failure.Code == wire.Code_CODE_UNAVAILABLE && failure.UnavailableShard != nil &&
		slices.Contains(p.addedShards, *failure.UnavailableShard)
}

// GetRetainingShard returns a shard that the commit had before AddWrites added to it.
func (p *Plan) GetRetainingShard() uint32 { return p.retainingShard }

// GetCatalogVersion returns the version from which the entries were derived.
func (p *Plan) GetCatalogVersion() uint64 { return p.catalog.GetVersion() }

// RemoveAddedVersions makes versions, which has one element per part, parallel to the parts before AddWrites.
func (p *Plan) RemoveAddedVersions(versions []uint64) []uint64 {
	if p != nil {
		for _, i := range slices.Backward(p.addedPartIndexes) {
			versions = slices.Delete(versions, i, i+1)
		}
	}
	return versions
}

// AppendViolationReads appends the reads that must be current for violation to be real.
func (p *Plan) AppendViolationReads(parts []*wire.Part, violation *wire.UniqueViolation) []*wire.Part {
	if p == nil {
		return parts
	}
	for _, read := range p.bodyReads {
		for _, body := range read.Reads {
			if body.Key == violation.Key || body.Key == violation.ExistingKey {
				part := wire.OpenPart(&parts, read.Shard)
				part.Reads = append(part.Reads, body)
			}
		}
	}
	return parts
}
