package index

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/placement"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// The partition counts of an index without wire.IndexDefinition.PartitionBy. One with it has a partition on each shard.
const (
	DefaultPartitionCount = 16
	MinPartitionCount     = 2
	MaxPartitionCount     = 256
)

// isPartitionedByValue is false of a definition that a server of an earlier release has stored without knowing the option.
func isPartitionedByValue(d *wire.IndexDefinition) bool {
	return d.PartitionBy != "" && d.EncodingVersion >= strictEncoding
}

// IsPartitionedByValue reports whether the value of the first field selects an entry's shard.
func (x *Index) IsPartitionedByValue() bool { return isPartitionedByValue(x.Definition) }

func checkPartitions(d *wire.IndexDefinition) error {
	minCount, maxCount := uint32(MinPartitionCount), uint32(MaxPartitionCount)
	if isPartitionedByValue(d) {
		minCount, maxCount = 1, placement.MaxShardCount
	}
	switch {
	case d.PartitionCount < minCount || d.PartitionCount > maxCount:
		return fmt.Errorf("index %q has %d partitions, expected %d to %d", d.Name, d.PartitionCount, minCount, maxCount)
	case !isPartitionedByValue(d):
	case d.PartitionBy != d.Fields[0]:
		return fmt.Errorf("index %q is partitioned by %.100q, expected its first field, %.100q", d.Name, d.PartitionBy, d.Fields[0])
	case d.ExpireAfterSeconds != nil:
		return fmt.Errorf("index %q expires objects, so it cannot be partitioned by a field; declare two indexes", d.Name)
	}
	return nil
}

// SetShardCount gives definition a partition on each shard, if it is partitioned by a field. It fails if definition
// states another count.
func SetShardCount(definition *wire.IndexDefinition, shardCount uint32) *wire.Failure {
	if definition.GetPartitionBy() == "" {
		return nil
	}
	if definition.PartitionCount != 0 && definition.PartitionCount != shardCount {
		return wire.NewFailure(wire.Code_CODE_INVALID, "index %.100q has %d partitions, but is partitioned by a field, which gives it one on each of the %d shards",
			definition.Name, definition.PartitionCount, shardCount)
	}
	definition.PartitionCount = shardCount
	return nil
}

// formatPartitionPrefixes gives all indexes the same tags, so an object's entries in non-unique indexes add one participant
// to its commit. If x is partitioned by value, partition n has the first tag that hashes to shard n.
func (x *Index) formatPartitionPrefixes() []string {
	count := x.Definition.PartitionCount
	prefixes := make([]string, count)
	for number, foundCount := uint32(0), uint32(0); foundCount < count; number++ {
		tag, partition := "#"+strconv.FormatUint(uint64(number), 10), number
		if x.IsPartitionedByValue() {
			partition = keyspace.FindGroupShard(keyspace.HashKey(tag), count)
		}
		if prefixes[partition] == "" {
			prefixes[partition], foundCount = fmt.Sprintf("%s{%s}%d/", EntryPrefix, tag, x.ID), foundCount+1
		}
	}
	return prefixes
}

// ListPartitionPrefixes returns the key prefixes of the partitions that may have entries whose first fields
// have values, as for EncodeValues. The caller must not change the result.
func (x *Index) ListPartitionPrefixes(values ...string) []string {
	sortKey, err := x.EncodeValues(values...)
	isUnique := x.Definition.IsUnique && len(values) == len(x.fields)
	for _, value := range values {
		isUnique = isUnique && strings.TrimSpace(value) != "null"
	}
	if err == nil && (isUnique || x.IsPartitionedByValue() && len(values) > 0) {
		return []string{x.findPartitionPrefix(sortKey, sortKey)}
	}
	return x.listPrefixes()
}

// findPartitionPrefix takes an entry's encoded values, and the text that selects its partition unless the first of them does.
func (x *Index) findPartitionPrefix(values, hashed string) string {
	prefixes := x.listPrefixes()
	if x.IsPartitionedByValue() {
		return prefixes[keyspace.FindGroupShard(findValueGroup(values), uint32(len(prefixes)))]
	}
	// The low bits select an object's directory shard.
	return prefixes[(keyspace.HashKey(hashed)>>32)%uint64(len(prefixes))]
}

// findValueGroup returns the group that the first value of sortKey names. A string or key names the group with that text
// or with its {tag}, and a number that with its digits. This is part of the disk format.
func findValueGroup(sortKey string) uint64 {
	name := sortKey[:measureValue(sortKey)]
	if name[0] == stringTag {
		name = name[1 : len(name)-1]
	} else if number, isNumber := decodeNumber(name); isNumber {
		name = number
	}
	return keyspace.GetImplicitGroup(name)
}

// FindEntryGroup returns the group on whose shard the entry with key lies because of its value. It returns 0 for null, and if
// the entry's index is not partitioned by value.
func (c *Catalog) FindEntryGroup(key string) uint64 {
	if !c.hasValuePartitions {
		return 0
	}
	_, sortKey, _ := ParseEntryKey(key)
	if !c.FindByEntryKey(key).IsPartitionedByValue() || strings.HasPrefix(sortKey, encodedNull) {
		return 0
	}
	return findValueGroup(sortKey)
}
