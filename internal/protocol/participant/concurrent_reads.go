package participant

import (
	"cmp"
	"sync/atomic"

	"github.com/dalmoor-freight/qgraph/internal/base/buffer"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/storage"
)

// leaderView is the part of a leader that other goroutines may read.
type leaderView struct {
	partition          atomic.Pointer[storage.Partition] // nil unless this server leads the shard
	loggedLowWatermark atomic.Uint64
}

// votedVersions is a direct-mapped table of the writes of this server's open votes. A slot has a version above
// versionTagBits of its key's hash. A write that is missing costs a refused attempt, and a wrong one a request.
type votedVersions struct {
	isUsed atomic.Bool // false until the first call
	slots  [1 << 15]atomic.Uint64
}

const versionTagBits = 12

// findSlot returns the slot of a key on shard, and its value for version. A move writes one key on several shards.
func (t *votedVersions) findSlot(shard uint32, keyHash, version uint64) (slot *atomic.Uint64, value uint64) {
	index := (keyHash>>49 + uint64(shard)) % uint64(len(t.slots))
	return &t.slots[index], version<<versionTagBits | keyHash>>32%(1<<versionTagBits)
}

func (vl *voteLog) addVotedVersions(v *vote) {
	if table := vl.host.votedVersions; table.isUsed.Load() {
		_, writes, _ := v.lockOwner.SplitEntries(v.Part)
		for i, o := range writes {
			if write := v.Part.Writes[i]; write.Delete || write.Relocation.GetVersion() == 0 { // a move keeps the version
				slot, value := table.findSlot(vl.number, o.KeyHash, v.lockOwner.Version)
				slot.Store(value)
			}
		}
	}
}

// removeVotedVersions follows the chosen decision of v, or the end of the leadership.
func (vl *voteLog) removeVotedVersions(v *vote) {
	if table := vl.host.votedVersions; table.isUsed.Load() {
		_, writes, _ := v.lockOwner.SplitEntries(v.Part)
		for _, o := range writes {
			slot, value := table.findSlot(vl.number, o.KeyHash, v.lockOwner.Version)
			slot.CompareAndSwap(value, 0)
		}
	}
}

func (vl *voteLog) removeAllVotedVersions() {
	for _, v := range vl.votes {
		vl.removeVotedVersions(v)
	}
	for _, entry := range vl.unchosen {
		if entry.vote != nil && entry.vote.index == entry.index {
			vl.removeVotedVersions(entry.vote)
		}
	}
}

// FindVotedVersion returns the version of the last write of a key in an open vote of this server, or 0.
// Any goroutine may call it. The result is a hint.
func (h *Host) FindVotedVersion(shard uint32, keyHash uint64) uint64 {
	if !h.votedVersions.isUsed.Load() {
		h.votedVersions.isUsed.Store(true)
	}
	slot, tag := h.votedVersions.findSlot(shard, keyHash, 0)
	if value := slot.Load(); value%(1<<versionTagBits) == tag {
		return value >> versionTagBits
	}
	return 0
}

// ReadConcurrently sets item to a committed body of key, with its bytes in memory. It leaves item unchanged unless this
// server leads shard, and caches a body of at least minVersion. Any goroutine may call it. The copy gets no subscription,
// and like a cached one it must be validated.
func (h *Host) ReadConcurrently(shard uint32, key string, keyHash, minVersion uint64, memory *buffer.Arena, item *wire.Item) (found bool) {
	partition := h.leaderViews[shard].partition.Load()
	if partition == nil {
		return false
	}
	var body Body
	partition.VisitConcurrently(storage.Bodies, key, keyHash, func(value []byte) { body = mustDecodeBody(memory.Clone(value)) })
	if body.isAbsent() || body.Version < minVersion {
		return false
	}
	*item = wire.Item{Key: key, Version: body.Version, Content: body.Content, Clock: body.Clock}
	if len(body.Placement) > 0 {
		item.Location = wire.EncodeLocation(shard)
	}
	return true
}

// FindRecordedShard returns the shard of key's object, if this server's replica of its directory has cached the body or the forwarding
// record. The executors may be running. The result is a hint: a follower applies late.
func (h *Host) FindRecordedShard(key string, directory uint32) (shard uint32, found bool) {
	if s := h.shards[directory]; s != nil {
		s.partition.VisitConcurrently(storage.Bodies, key, keyspace.HashKey(key), func(value []byte) {
			shard, found = wire.DecodeLocation(mustDecodeBody(value).ForwardedTo, directory), true
		})
	}
	return shard, found
}

// FindGroup returns the group that others take to join the object with key, or 0 unless this server's replica of shard has cached
// it. It is a hint like FindRecordedShard.
func (h *Host) FindGroup(key string, shard uint32) (group uint64) {
	if s := h.shards[shard]; s != nil {
		s.partition.VisitConcurrently(storage.Bodies, key, keyspace.HashKey(key), func(value []byte) {
			if body := mustDecodeBody(value); !body.isAbsent() {
				var placement wire.Placement
				wire.MustDecode(body.Placement, &placement)
				group = cmp.Or(placement.Group, keyspace.GetImplicitGroup(key))
			}
		})
	}
	return group
}

// recentAborts is a direct-mapped table of the nonces that this server's leaders have aborted without a vote.
type recentAborts [1 << 14]atomic.Uint64

func (a *recentAborts) findSlot(nonce uint64) *atomic.Uint64 { return &a[nonce%uint64(len(a))] }

// InspectCall reports whether this server leads shard, and whether that is known to refuse the call id. Any
// goroutine may call it. The result is a hint, which keeps such a call from failing a whole batch.
func (h *Host) InspectCall(shard uint32, id wire.AttemptID) (isLeader, isRefused bool) {
	view := &h.leaderViews[shard]
	isAborted := h.recentAborts.findSlot(id.Nonce).Load() == id.Nonce
	return view.partition.Load() != nil, isAborted || id.Time <= view.loggedLowWatermark.Load()
}
