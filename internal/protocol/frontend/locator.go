package frontend

import (
	"cmp"
	"slices"
	"strings"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/nodestate"
	"github.com/dalmoor-freight/qgraph/internal/protocol/relocation"
	"github.com/dalmoor-freight/qgraph/internal/protocol/route"
)

// LocalReplicas gives hints from the replicas on this server, whether they lead or follow.
type LocalReplicas interface {
	// FindRecordedShard returns the shard that the replica of directory names for key.
	FindRecordedShard(key string, directory uint32) (shard uint32, found bool)
	// FindGroup returns the group that others take to join the object with key, or 0 unless the replica of shard has it.
	FindGroup(key string, shard uint32) uint64
}

// SetLocalReplicas precedes the first request.
func (h *Frontend) SetLocalReplicas(replicas LocalReplicas) { h.locator.replicas = replicas }

// locator chooses the shards to ask for keys. All that it knows are hints.
type locator struct {
	process  *nodestate.State
	routes   *route.Table
	cache    *relocation.Cache
	replicas LocalReplicas // or nil
	// findWatchedShard is watch.Hub.FindWatchedShard.
	findWatchedShard func(key string) (shard uint32, isWatched bool)
}

// maxGuessedKeys bounds the reads whose keys are expected to share a group.
const maxGuessedKeys = 8

func (lc *locator) getShard(key string) uint32 {
	return keyspace.FindShard(key, uint32(len(lc.process.Layout.Shards)))
}

// chooseShard returns the shard to ask for key first. It skips each hint whose shard has no leader.
func (lc *locator) chooseShard(key string, location, nearbyLocation uint32) uint32 {
	if shard, isWatched := lc.findWatchedShard(key); isWatched {
		return shard // watchers load only the copy of the shard that answered the subscription (P5)
	}
	isUsable := func(shard uint32) bool { return keyspace.IsMovable(key) && lc.routes.FindLeader(shard) != 0 }
	if shard := wire.DecodeLocation(location, 0); location != 0 && isUsable(shard) {
		return shard
	}
	if shard, found := lc.cache.FindShard(key); found && isUsable(shard) {
		return shard
	}
	if shard := wire.DecodeLocation(nearbyLocation, 0); nearbyLocation != 0 && isUsable(shard) {
		return shard
	}
	return lc.getShard(key)
}

// findRecordedShard asks this server's replica of key's directory, if it has one.
func (lc *locator) findRecordedShard(key string) (shard uint32, found bool) {
	if lc.replicas == nil || !keyspace.IsMovable(key) {
		return 0, false
	}
	return lc.replicas.FindRecordedShard(key, lc.getShard(key))
}

// findLeadersLocation returns the location of key if this server leads its directory and has cached the record, or else 0.
func (lc *locator) findLeadersLocation(key string) uint32 {
	if lc.routes.FindLeader(lc.getShard(key)) != lc.process.Server {
		return 0
	}
	if shard, found := lc.findRecordedShard(key); found {
		return wire.EncodeLocation(shard)
	}
	return 0
}

// addRecordedLocations replaces the guesses of a client's read by what this server's replicas of the directories know. A wrong
// guess would cost two more round trips.
func (lc *locator) addRecordedLocations(request *wire.ReadRequest) {
	if len(request.Keys) > maxGuessedKeys || request.NearbyLocation == 0 && !request.LacksLocations() {
		return
	}
	for index, key := range request.Keys {
		if request.GetLocation(index) != 0 {
			continue
		}
		if shard, found := lc.findRecordedShard(key); found {
			if len(request.Locations) == 0 {
				request.Locations = make([]uint32, len(request.Keys))
			}
			request.Locations[index] = wire.EncodeLocation(shard)
			request.NearbyLocation = cmp.Or(request.NearbyLocation, request.Locations[index])
		}
	}
}

// skipDirectories changes each redirect from shard to a directory into one to the shard that this server's replica of it names.
func (lc *locator) skipDirectories(shard uint32, redirects []*wire.Redirect) {
	for _, redirect := range redirects {
		if key := redirect.Read.Key; redirect.Shard == lc.getShard(key) {
			if recorded, found := lc.findRecordedShard(key); found && recorded != shard && lc.routes.FindLeader(recorded) != 0 {
				redirect.Shard = recorded
			}
		}
	}
}

func (lc *locator) recordLocations(items []*wire.Item) {
	for _, item := range items {
		if item.Location != 0 {
			lc.cache.Prefetch(item.Key)
		}
	}
	for _, item := range items {
		if item.Location != 0 {
			lc.cache.RecordShard(item.Key, wire.DecodeLocation(item.Location, 0))
		}
	}
}

func (lc *locator) recordRedirects(redirects []*wire.Redirect) {
	for _, redirect := range redirects {
		lc.cache.RecordShard(redirect.Read.Key, redirect.Shard)
	}
}

// locateReferent is the view.Locator of session s.
func (lc *locator) locateReferent(s *session, key string, allowsConditional bool) (shard uint32, found bool) {
	shard = lc.chooseShard(key, 0, 0)
	isReadable := !strings.HasPrefix(key, keyspace.SystemPrefix) && (s.canRead == nil || s.canRead(key) || allowsConditional && s.isConditional(key))
	return shard, isReadable && lc.routes.FindLeader(shard) != 0
}

// splitRead returns one call for each shard of request's keys, on the heap.
func (lc *locator) splitRead(request *wire.ReadRequest) []call {
	return lc.appendReadCalls(nil, request, new(wire.Arena))
}

// appendReadCalls appends one call for each shard of request's keys. Their reads are in memory.
func (lc *locator) appendReadCalls(calls []call, request *wire.ReadRequest, memory *wire.Arena) []call {
	// A position is a key's shard above its index, so sorting keeps the order within each shard.
	positions := make([]uint64, 0, 16)
	for index, key := range request.Keys {
		shard := lc.chooseShard(key, request.GetLocation(index), request.NearbyLocation)
		positions = append(positions, uint64(shard)<<32|uint64(index))
	}
	slices.Sort(positions)
	for len(positions) > 0 {
		shard, keyCount := positions[0]>>32, 1
		for keyCount < len(positions) && positions[keyCount]>>32 == shard {
			keyCount++
		}
		calls = appendCall(calls, uint32(shard))
		calls[len(calls)-1].request.Read, positions = copyKeys(request, positions[:keyCount], memory), positions[keyCount:]
	}
	return calls
}

// copyKeys returns a read like request of the keys whose indexes are in the low halves of positions.
func copyKeys(request *wire.ReadRequest, positions []uint64, memory *wire.Arena) *wire.ReadRequest {
	read := memory.NewRead(len(positions), len(request.Counters) > 0)
	read.SetOptions(request)
	for index, position := range positions {
		if read.Keys[index] = request.Keys[uint32(position)]; len(request.Counters) > 0 {
			read.Counters[index] = request.Counters[uint32(position)]
		}
	}
	return read
}

// guessNearbyLocation takes a read whose client expects a group but knows no location, and sets its NearbyLocation to that
// of any of its keys. If it knows none either and leads the first key's directory, it returns that shard. Asking there
// first costs no round trip, and then one request usually finds all keys, instead of two for each.
func (lc *locator) guessNearbyLocation(request *wire.ReadRequest) (directory uint32, needsProbe bool) {
	if len(request.Keys) == 1 || len(request.Keys) > maxGuessedKeys || request.ThroughSessionServer || !request.LacksLocations() {
		return 0, false
	}
	for _, key := range request.Keys {
		if shard, found := lc.cache.FindShard(key); found {
			request.NearbyLocation = wire.EncodeLocation(shard)
			return 0, false
		}
	}
	directory = lc.chooseShard(request.Keys[0], 0, 0)
	return directory, lc.routes.FindLeader(directory) == lc.process.Server
}

// followProbe returns the calls for the rest of probe.probedRead, after the response for its first key.
func (lc *locator) followProbe(probe *call, response *wire.ShardResponse) []call {
	request := probe.probedRead
	if len(response.Redirects) > 0 {
		request.Locations[0] = wire.EncodeLocation(response.Redirects[0].Shard)
		request.NearbyLocation = request.Locations[0]
	} else {
		request.Keys, request.Locations, request.Counters = request.Keys[1:], nil, request.Counters[min(len(request.Counters), 1):]
		for _, item := range response.Items {
			request.NearbyLocation = item.Location
		}
	}
	return lc.appendReadCalls(nil, request, probe.group.getMemory())
}

// redirectToDirectories takes a call whose shard has no leader. If hints chose that shard for keys whose directories have
// a leader, it returns a redirect for each key of the call: to the directory for those, and to the same shard for the others.
func (lc *locator) redirectToDirectories(c *call) (redirects []*wire.Redirect) {
	request := c.request.Read
	isHinted := func(key string) bool {
		_, isWatched := lc.findWatchedShard(key)
		return !isWatched && keyspace.IsMovable(key) && lc.routes.FindLeader(lc.getShard(key)) != 0
	}
	if request == nil || c.redirectCount > 0 || c.probedRead != nil || c.isPage || !slices.ContainsFunc(request.Keys, isHinted) {
		return nil
	}
	for index, key := range request.Keys {
		redirect := &wire.Redirect{Shard: c.request.Shard, Read: &wire.Read{Key: key}}
		if len(request.Counters) > 0 {
			redirect.Read.Counter = request.Counters[index]
		}
		if isHinted(key) {
			redirect.Shard = lc.getShard(key)
		}
		redirects = append(redirects, redirect)
	}
	return redirects
}

// followRedirects returns the calls that ask other shards for what the shard of c lacks.
func followRedirects(c *call, redirects []*wire.Redirect) (calls []call) {
	slices.SortStableFunc(redirects, func(a, b *wire.Redirect) int { return cmp.Compare(a.Shard, b.Shard) })
	for i, redirect := range redirects {
		if i == 0 || redirect.Shard != redirects[i-1].Shard {
			calls = append(calls, call{redirectCount: c.redirectCount + 1, request: wire.ShardRequest{
				Shard: redirect.Shard, Transaction: c.request.Transaction, View: c.request.View,
				UnchangedSince: c.request.UnchangedSince, HasWait: c.request.HasWait,
			}})
			if request := &calls[len(calls)-1].request; c.request.Read != nil {
				request.Read = c.request.Read.CopyOptions()
			} else {
				request.Validate = &wire.Part{}
			}
		}
		request := &calls[len(calls)-1].request
		if request.Read == nil {
			request.Validate.Reads = append(request.Validate.Reads, redirect.Read)
			continue
		}
		// A leader may keep these strings, and the memory of a response is reused.
		request.Read.Keys = append(request.Read.Keys, strings.Clone(redirect.Read.Key))
		if len(c.request.Read.Counters) > 0 {
			request.Read.Counters = append(request.Read.Counters, strings.Clone(redirect.Read.Counter))
		}
	}
	return calls
}
