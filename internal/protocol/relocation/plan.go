package relocation

import (
	"cmp"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// Routes is what a Plan needs of route.Table.
type Routes interface {
	// FindLeader returns 0 if the shard has no reachable leader.
	FindLeader(shard uint32) uint32
}

// Plan turns the parts that a client has named into those of the attempt (P7).
type Plan struct {
	Commit *wire.Commit
	Cache  *Cache
	Routes Routes
	// Items has, by key, what the front end has just read: a wire.WholeObject for each group change, and
	// any number of other items, which only tell their keys' shards.
	Items map[string]*wire.Item

	parts     []*wire.Part // ascending by shard
	redirects []*wire.Redirect
}

func (p *Plan) getDirectory(key string) uint32 { return keyspace.FindShard(key, p.Cache.shardCount) }

// FindShard returns the likeliest shard of key, which the client has put on namedShard. A client without
// a hint names the directory shard. A cached hint is skipped while its shard has no leader: the object may have left.
func (p *Plan) FindShard(key string, namedShard uint32) uint32 {
	if item := p.Items[key]; item != nil {
		return wire.DecodeLocation(item.Location, p.getDirectory(key))
	}
	if p.Cache.IsEmpty() || namedShard != p.getDirectory(key) {
		return namedShard
	}
	if shard, found := p.Cache.FindShard(key); found && p.Routes.FindLeader(shard) != 0 {
		return shard
	}
	return namedShard
}

func (p *Plan) needsChange(part *wire.Part) bool {
	isElsewhere := func(key string) bool { return p.FindShard(key, part.Shard) != part.Shard }
	return slices.ContainsFunc(part.Reads, func(read *wire.Read) bool { return isElsewhere(read.Key) }) ||
		slices.ContainsFunc(part.Adds, func(add *wire.Add) bool { return isElsewhere(add.Key) }) ||
		slices.ContainsFunc(part.Writes, func(write *wire.Write) bool {
			return isElsewhere(write.Key) || write.Delete && part.Shard != p.getDirectory(write.Key)
		})
}

// ListObjectReads returns the reads of the group changes' objects that Items has so far.
func (p *Plan) ListObjectReads() (parts []*wire.Part) {
	for _, change := range p.Commit.GroupChanges {
		if item := p.Items[change.Key]; item != nil {
			part := wire.OpenPart(&parts, p.FindShard(change.Key, 0))
			part.Reads = append(part.Reads, wire.NewRead(item))
		}
	}
	return parts
}

// Result describes what Apply has done.
type Result struct {
	IsChanged bool
	// Redirects tells the client the shards of the keys that it had put elsewhere.
	Redirects []*wire.Redirect
	// Absent, if not nil, is the item of a group change's object that does not exist. The commit must not start.
	Absent *wire.Item
	// MoveReads has the reads of the moved objects, without which a refusal because of their state is not final.
	MoveReads []*wire.Part
}

// Apply rewrites p.Commit. Every shard that the client named stays a participant, because it may ask them for the outcome.
func (p *Plan) Apply() (Result, *wire.Failure) {
	commit := p.Commit
	if len(commit.GroupChanges) == 0 && !slices.ContainsFunc(commit.Parts, p.needsChange) {
		return Result{}, nil
	}
	if failure := checkDistinctKeys(commit.Parts); failure != nil {
		return Result{}, failure
	}
	p.parts = make([]*wire.Part, 0, len(commit.Parts)+2) // a move adds at most its target and its directory
	moves := p.listMoves()
	targets := make(map[string]uint32, len(moves))
	var moveReads []*wire.Part
	for _, m := range moves {
		source := wire.OpenPart(&moveReads, m.source)
		source.Reads = append(source.Reads, wire.NewRead(m.item))
		if m.item.Absent && (m.write == nil || len(m.write.RefEdits) > 0) {
			return Result{Absent: m.item, MoveReads: moveReads}, nil
		}
		if failure := p.addMove(m); failure != nil {
			return Result{MoveReads: moveReads}, failure
		}
		targets[m.item.Key] = m.target
	}
	for _, named := range commit.Parts {
		p.routePart(named, targets)
	}
	commit.RetainingShard, commit.GroupChanges = cmp.Or(commit.RetainingShard, new(commit.Parts[0].Shard)), nil
	commit.Parts = p.parts
	return Result{IsChanged: true, Redirects: p.redirects, MoveReads: moveReads}, nil
}

// checkDistinctKeys refuses a key that two parts change, because routing could join them on one shard.
func checkDistinctKeys(parts []*wire.Part) (failure *wire.Failure) {
	shards := map[string]uint32{}
	recordKey := func(key string, shard uint32) {
		if other, found := shards[key]; found && other != shard {
			failure = wire.NewFailure(wire.Code_CODE_INVALID, "the parts of shards %d and %d both change key %q", other, shard, key)
		}
		shards[key] = shard
	}
	for _, part := range parts {
		for _, write := range part.Writes {
			recordKey(write.Key, part.Shard)
		}
		for _, add := range part.Adds {
			recordKey(add.Key, part.Shard)
		}
	}
	return failure
}

// partMemory is a part and the usual capacity of its lists, in one allocation.
type partMemory struct {
	part   wire.Part
	reads  [5]*wire.Read
	writes [4]*wire.Write
}

func (p *Plan) openPart(shard uint32) *wire.Part {
	index, found := wire.FindPart(p.parts, shard)
	if !found {
		m := new(partMemory)
		m.part.Shard, m.part.Reads, m.part.Writes = shard, m.reads[:0], m.writes[:0]
		p.parts = slices.Insert(p.parts, index, &m.part)
	}
	return p.parts[index]
}

func (p *Plan) addWrite(shard uint32, write *wire.Write) {
	part := p.openPart(shard)
	part.Writes = append(part.Writes, write)
}

func (p *Plan) addRedirect(key string, shard uint32) {
	if len(p.redirects) < keyspace.MaxSubscribedWrites {
		p.redirects = append(p.redirects, &wire.Redirect{Read: &wire.Read{Key: key}, Shard: shard})
	}
}

// routePart distributes the operations of named. targets has the new shard of each key that moves.
func (p *Plan) routePart(named *wire.Part, targets map[string]uint32) {
	kept := p.openPart(named.Shard)
	kept.Ranges, kept.Calls = named.Ranges, named.Calls
	routeKey := func(key string) uint32 {
		shard := p.FindShard(key, named.Shard)
		if _, isMoving := targets[key]; shard != named.Shard && !isMoving {
			p.addRedirect(key, shard)
		}
		return shard
	}
	for _, read := range named.Reads {
		part := p.openPart(routeKey(read.Key))
		part.Reads = append(part.Reads, read)
	}
	for _, write := range named.Writes {
		if _, isMoving := targets[write.Key]; isMoving {
			continue
		}
		shard := routeKey(write.Key)
		p.addWrite(shard, write)
		// The same attempt deletes the forwarding record, which must not outlast the body (P1).
		if directory := p.getDirectory(write.Key); write.Delete && shard != directory {
			p.addWrite(directory, &wire.Write{Key: write.Key, Delete: true, Relocation: &wire.Relocation{}})
		}
	}
	for _, add := range named.Adds {
		shard, isMoving := targets[add.Key]
		if !isMoving {
			shard = routeKey(add.Key)
		}
		part := p.openPart(shard)
		part.Adds = append(part.Adds, add)
	}
}
