package affinity

import (
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// A transaction with more reads, writes and adds is a bulk job or a report, which says nothing about locality.
// A batch of several may have maxBatchSampleRatio times as many, because a scattered queue is slow and has large batches.
const maxSampleOperations, maxBatchSampleRatio = 512, 4

type accessMode uint8

const (
	modeRead accessMode = iota
	modeAdd
	modeWrite
)

// allAccesses iterates over the objects of part, with the strongest mode of each. It omits moves and deletions.
func allAccesses(part *wire.Part) iter.Seq2[string, accessMode] {
	return func(yield func(string, accessMode) bool) {
		visited := make([]uint64, 0, 16)
		visitKey := func(key string, mode accessMode, isOmitted bool) bool {
			hash := keyspace.HashKey(key)
			if slices.Contains(visited, hash) {
				return true
			}
			visited = append(visited, hash)
			return isOmitted || strings.HasPrefix(key, keyspace.SystemPrefix) || yield(key, mode)
		}
		for _, write := range part.Writes {
			if !visitKey(write.Key, modeWrite, write.Delete || write.Relocation != nil) {
				return
			}
		}
		for _, add := range part.Adds {
			if !visitKey(add.Key, modeAdd, false) {
				return
			}
		}
		for _, read := range part.Reads {
			if !visitKey(read.Key, modeRead, false) {
				return
			}
		}
	}
}

// Contention describes the advisory lock under which an attempt was made. Its zero value stands for none.
type Contention struct {
	// Key is the object for which the transactions have queued.
	Key string
	// TransactionCount is the number of transactions that share the attempt.
	TransactionCount int
}

// Partition is the index entries that a transaction changes on Shard because their value names Group.
type Partition struct {
	Shard uint32
	Group uint64
}

// Sample is one transaction on several shards.
type Sample struct {
	parts []samplePart
	// weight is the number of such transactions for which the sample stands.
	weight     float64
	contention Contention

	pendingCount int // reports
	startedAt    time.Duration
}

type samplePart struct {
	shard   uint32
	members []member
	// partitionGroups has the Group of each Partition on the shard.
	partitionGroups []uint64
	shardRate       float32 // from its leader's report
}

// member is an object of a Sample.
type member struct {
	key        string
	mode       accessMode
	isQueueKey bool    // it is the Key of the sample's Contention
	container  *member // that the transaction has made it an element of, or nil

	// From its leader's report:
	usage     *wire.Usage // nil if the report omits it
	shardRate float32

	// From the policy:
	group      *group
	candidates candidateSet
	target     *group // nil if it stays
}

func newSample(parts []*wire.Part, partitions []Partition, weight float64, contention Contention) *Sample {
	sample := &Sample{weight: weight, contention: contention}
	for _, part := range parts {
		var members []member
		for key, mode := range allAccesses(part) {
			members = append(members, member{key: strings.Clone(key), mode: mode, isQueueKey: key == contention.Key})
		}
		if len(members) > 0 {
			sample.parts = append(sample.parts, samplePart{shard: part.Shard, members: members})
		}
	}
	for _, partition := range partitions {
		index := slices.IndexFunc(sample.parts, func(part samplePart) bool { return part.shard == partition.Shard })
		if index < 0 {
			index, sample.parts = len(sample.parts), append(sample.parts, samplePart{shard: partition.Shard})
		}
		sample.parts[index].partitionGroups = append(sample.parts[index].partitionGroups, partition.Group)
	}
	sample.findContainers(parts)
	return sample
}

// allMembers iterates over the members that have a report.
func (s *Sample) allMembers(yield func(*member) bool) {
	for _, part := range s.parts {
		for index := range part.members {
			if m := &part.members[index]; m.usage != nil && !yield(m) {
				return
			}
		}
	}
}
