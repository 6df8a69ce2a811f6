package wire

import (
	"cmp"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
)

// These items of an object are read like counters. No counter has their names, because they are not UTF-8. A client may
// read and validate WholeObject, but name neither in a commit.
const (
	// WholeObject has a StoredObject as its content. Its version changes with any part of that.
	WholeObject = "\xff"
	// LocationOnly is always absent, so its item only tells the object's shard.
	LocationOnly = "\xfe"
)

// EncodeLocation returns the location, as in Item.Location, that names shard.
func EncodeLocation(shard uint32) uint32 { return shard + 1 }

// DecodeLocation returns the shard that location names, or directory if it is 0.
func DecodeLocation(location, directory uint32) uint32 {
	if location == 0 {
		return directory
	}
	return location - 1
}

// NewRead returns the element of a read set that validates item.
func NewRead(item *Item) *Read {
	return &Read{Key: item.Key, Counter: item.Counter, Version: item.Version, Absent: item.Absent, SpeculativeBallot: item.SpeculativeBallot}
}

// FindRetainingShard returns the shard that keeps the commit's record until the client acknowledges it (S6, P7).
func (v *Vote) FindRetainingShard() uint32 {
	if v.RetainingShard != nil {
		return *v.RetainingShard
	}
	return v.Participants[0]
}

// FindOnlyShard returns the shard that r concerns according to its hints, unless it has several.
func (r *Request) FindOnlyShard(shardCount uint32) (shard uint32, found bool) {
	var parts []*Part
	switch operation := r.Operation.(type) {
	case *Request_Read:
		return operation.Read.findOnlyShard(shardCount)
	case *Request_Call:
		return operation.Call.Shard, true
	case *Request_Traverse:
		return operation.Traverse.toRead().findOnlyShard(shardCount)
	case *Request_Scan:
		return operation.Scan.Shard, !operation.Scan.ThroughSessionServer
	case *Request_Commit:
		parts = operation.Commit.Parts
	case *Request_Validate:
		if operation.Validate.Wait == 0 { // a client notices the loss of only its session server
			parts = operation.Validate.Parts
		}
	}
	if len(parts) != 1 {
		return 0, false
	}
	return parts[0].Shard, true
}

// GetLocation returns the hint for r.Keys[index], or 0.
func (r *ReadRequest) GetLocation(index int) uint32 {
	if len(r.Locations) == 0 {
		return 0
	}
	return r.Locations[index]
}

// FindShard returns the shard of r.Keys[index] according to the hints.
func (r *ReadRequest) FindShard(index int, shardCount uint32) uint32 {
	directory := keyspace.FindShard(r.Keys[index], shardCount)
	if !keyspace.IsMovable(r.Keys[index]) {
		return directory
	}
	return DecodeLocation(cmp.Or(r.GetLocation(index), r.NearbyLocation), directory)
}

// IsScattered reports whether neither a hint nor a tag suggests that r's transaction keeps to one shard.
func (r *ReadRequest) IsScattered() bool {
	return len(r.Locations) == 0 && r.NearbyLocation == 0 && slices.ContainsFunc(r.Keys, keyspace.IsMovable)
}

// LacksLocations reports whether the client expects r's objects to have groups, but has no hint for any of them.
func (r *ReadRequest) LacksLocations() bool {
	return len(r.Locations) > 0 && r.NearbyLocation == 0 && slices.Max(r.Locations) == 0 && keyspace.IsMovable(r.Keys[0])
}

func (r *ReadRequest) findOnlyShard(shardCount uint32) (shard uint32, found bool) {
	for index := range r.Keys {
		next := r.FindShard(index, shardCount)
		if index > 0 && next != shard {
			return 0, false
		}
		shard = next
	}
	return shard, !r.ThroughSessionServer
}

// CanAppendParticipant reports whether shard may follow participants in a ResolveRequest.
func CanAppendParticipant(participants []uint32, shard uint32) bool {
	count := len(participants)
	return count == 0 || shard != participants[0] && (count == 1 || shard > participants[count-1])
}
