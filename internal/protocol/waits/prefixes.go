package waits

import (
	"iter"
	"math/bits"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/index"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// A longer prefix is truncated to maxPrefixBytes, which causes only spurious wake-ups.
const maxPrefixBytes = 63

// CatalogHash is invalidated by each new catalog of indexes. The drop of an index changes no entry of an empty range.
const CatalogHash uint64 = 0x636174616c6f6721

// hashPrefix differs from the hash of a key that equals prefix.
func hashPrefix(prefix string) uint64 { return ^keyspace.HashKey(prefix) }

// allPrefixes iterates over the prefixes that stand for the counters and ranges of part.
func allPrefixes(part *wire.Part) iter.Seq[string] {
	return func(yield func(string) bool) {
		for _, read := range part.Reads {
			if read.Counter != "" && !yield(read.Key[:min(len(read.Key), maxPrefixBytes)]) {
				return
			}
		}
		for _, scanned := range part.Ranges {
			prefix := keyspace.FindCommonPrefix(scanned.Start, scanned.End)
			if !yield(prefix[:min(len(prefix), maxPrefixBytes)]) {
				return
			}
		}
	}
}

// VisitSubscriptions calls visit with each hash that a change of part invalidates, and the version that part has read.
func VisitSubscriptions(part *wire.Part, visit func(hash, version uint64)) {
	for _, read := range part.Reads {
		switch {
		case read.Counter != "":
		case read.Absent:
			visit(keyspace.HashKey(read.Key), 0)
		default:
			visit(keyspace.HashKey(read.Key), read.Version)
		}
	}
	for prefix := range allPrefixes(part) {
		visit(hashPrefix(prefix), 0)
	}
	if slices.ContainsFunc(part.Ranges, func(scanned *wire.RangeRead) bool { return index.IsEntryKey(scanned.Start) }) {
		visit(CatalogHash, 0)
	}
}

// PrefixLengths is the set of the lengths of the prefixes that have had a subscription at one leader.
type PrefixLengths uint64

// AddPart adds the prefixes of part.
func (p *PrefixLengths) AddPart(part *wire.Part) {
	for prefix := range allPrefixes(part) {
		*p |= 1 << len(prefix)
	}
}

// VisitHashes calls visit with the hash of each prefix of key that may have a subscription.
func (p *PrefixLengths) VisitHashes(key string, visit func(hash uint64)) {
	for lengths := uint64(*p); lengths != 0; lengths &= lengths - 1 {
		if length := bits.TrailingZeros64(lengths); length <= len(key) {
			visit(hashPrefix(key[:length]))
		}
	}
}
