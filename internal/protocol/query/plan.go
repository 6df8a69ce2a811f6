package query

import (
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"strings"
	"unicode/utf8"

	"github.com/dalmoor-freight/qgraph/internal/base/cmdline"
	"github.com/dalmoor-freight/qgraph/internal/base/index"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// firstApplicationKey is above every system key.
const firstApplicationKey = "\x01"

// cursorSeparator precedes the object key of a cursor. No sort key contains it, because it is not valid UTF-8.
const cursorSeparator = "\xff"

// Partition is the keys on Shard that start with Prefix. The rest of each is its sort key.
type Partition struct {
	Shard  uint32
	Prefix string
}

// Plan is a compiled wire.Query. It is immutable.
type Plan struct {
	// Index is nil for a range of keys, whose sort keys are the keys themselves.
	Index      *index.Index
	Partitions []Partition
	// The sort keys are in [Start, End). An empty End is no bound.
	Start, End string
	// KeyPrefix starts the key of every object that the query may reveal.
	KeyPrefix string
	// Limit is the most keys of a page, or the highest count.
	Limit int
	// SummedField is the position of the index's field that a count adds up, from 1, or 0.
	SummedField uint32

	IsReverse, CountsOnly, OmitsObjects bool

	shardCount     uint32
	clusterVersion wire.ClusterVersion
	// cursorEntry is the last entry of the previous page, if duplicates of it may follow. Its sort key then stays in the range.
	cursorEntry *entry
}

// FindIndex returns the readable index that query needs, or nil if catalog has none or the query needs none.
// Of several indexes of referrers, that with the longest prefix needs the least rights.
func FindIndex(query *wire.Query, catalog *index.Catalog) *index.Index {
	return selectIndex(query, catalog, (*index.Index).IsReadable)
}

func selectIndex(query *wire.Query, catalog *index.Catalog, isEligible func(*index.Index) bool) (found *index.Index) {
	for _, x := range catalog.ListIndexes() {
		isMatch := x.Definition.Name == query.Index ||
			query.RefersTo != "" && x.ListsReferrers() && strings.HasPrefix(query.Prefix, x.Definition.Prefix)
		if isMatch && isEligible(x) && (found == nil || len(x.Definition.Prefix) > len(found.Definition.Prefix)) {
			found = x
		}
	}
	return found
}

// Compile plans a query that has passed wire.CheckRequest. canRead, unless it is nil, has the client's read rights.
func Compile(query *wire.Query, catalog *index.Catalog, layout *wire.Layout, canRead func(string) bool) (*Plan, *wire.Failure) {
	p := &Plan{
		Index: FindIndex(query, catalog), Limit: keyspace.MaxKeysPerRead, shardCount: uint32(len(layout.Shards)), clusterVersion: layout.ClusterVersion,
		IsReverse: query.IsReverse, CountsOnly: query.CountsOnly, OmitsObjects: query.OmitsObjects || query.CountsOnly,
	}
	if query.CountsOnly {
		p.Limit = math.MaxInt
	}
	if query.Limit != 0 {
		p.Limit = int(min(query.Limit, uint64(p.Limit)))
	}
	var err error
	switch {
	case !query.NeedsIndex():
		err = p.selectKeys(query)
	case p.Index == nil:
		if x := selectIndex(query, catalog, func(x *index.Index) bool { return x.AwaitsReplacement }); x != nil {
			return nil, wire.NewFailure(wire.Code_CODE_RETRY, "index %q is from an earlier release, and is being rebuilt; %s shows the progress",
				x.Definition.Name, cmdline.FormatInline("index list"))
		}
		err = describeMissingIndex(query, catalog, canRead)
	case canRead != nil && !canRead(p.Index.Definition.Prefix): // before an error could reveal its fields
		return nil, wire.NewQueryDenial(p.Index.Definition.Prefix)
	default:
		err = p.selectEntries(query)
	}
	if err == nil && query.Cursor != "" {
		err = p.applyCursor(query.Cursor)
	}
	if err != nil {
		return nil, wire.NewFailure(wire.Code_CODE_INVALID, "%v", err)
	}
	if canRead != nil && !canRead(p.KeyPrefix) {
		return nil, wire.NewQueryDenial(p.KeyPrefix)
	}
	if p.End != "" && p.Start >= p.End {
		p.Partitions = nil
	}
	return p, nil
}

func describeMissingIndex(query *wire.Query, catalog *index.Catalog, canRead func(string) bool) error {
	if query.Index == "" {
		for _, x := range catalog.ListIndexes() {
			if x.ListsReferrers() && x.IsReadable() && (canRead == nil || canRead(x.Definition.Prefix)) {
				return fmt.Errorf("index %q lists only the references of the objects with prefix %q, but the query has the prefix %q",
					x.Definition.Name, x.Definition.Prefix, query.Prefix)
			}
		}
		return fmt.Errorf("no complete index lists the references of the objects with prefix %q; create one with "+
			"%s", query.Prefix, cmdline.FormatInline("index create referrers --field *:ref"))
	}
	if x := catalog.FindByName(query.Index); x != nil && x.State == wire.IndexState_INDEX_STATE_BUILDING {
		return fmt.Errorf("index %q is still being built; %s shows its progress", query.Index, cmdline.FormatInline("index list"))
	} else if x != nil {
		return fmt.Errorf("index %q is being dropped, or is from an earlier release and needs a replacement; %s shows which",
			query.Index, cmdline.FormatInline("index list"))
	}
	return fmt.Errorf("index %.100q does not exist", query.Index)
}

func (p *Plan) selectEntries(query *wire.Query) (err error) {
	equal := query.Equal
	if query.RefersTo != "" {
		target, _ := json.Marshal(query.RefersTo) // a string has no error
		equal = []string{string(target)}
	}
	p.KeyPrefix = p.Index.Definition.Prefix
	if p.Start, p.End, err = p.Index.EncodeRange(equal, query); err == nil && query.SummedField != "" {
		p.SummedField, err = p.Index.FindSummedField(query.SummedField)
	}
	for _, prefix := range p.Index.ListPartitionPrefixes(equal...) {
		p.Partitions = append(p.Partitions, Partition{keyspace.FindShard(prefix, p.shardCount), prefix})
	}
	return err
}

// GuessLocation returns the location at which p's objects are expected, or 0. It is that of their entries if these lie with
// the group that their value names.
func (p *Plan) GuessLocation() uint32 {
	if p == nil || p.Index == nil || !p.Index.IsPartitionedByValue() || len(p.Partitions) != 1 {
		return 0
	}
	return wire.EncodeLocation(p.Partitions[0].Shard)
}

// selectKeys lists the directories (P1), unless a tag puts all keys on one shard.
func (p *Plan) selectKeys(query *wire.Query) error {
	start, startErr := decodeKeyBound("start", query.Start, query.ExcludesStart)
	end, endErr := decodeKeyBound("end", query.End, query.IncludesEnd)
	p.Start, p.End, p.KeyPrefix = max(firstApplicationKey, query.Prefix, start), keyspace.FindPrefixEnd(query.Prefix), query.Prefix
	if query.End != "" {
		p.lowerEnd(max(end, firstApplicationKey))
	}
	if common := keyspace.FindCommonPrefix(p.Start, p.End); len(common) > len(p.KeyPrefix) {
		p.KeyPrefix = strings.ToValidUTF8(common, "") // its last character may be incomplete
	}
	if _, isTagged := keyspace.FindTag(p.KeyPrefix); isTagged {
		p.Partitions = []Partition{{Shard: keyspace.FindShard(p.KeyPrefix, p.shardCount)}}
	} else {
		p.Partitions = make([]Partition, p.shardCount)
		for shard := range p.shardCount {
			p.Partitions[shard].Shard = shard
		}
	}
	return errors.Join(startErr, endErr)
}

// decodeKeyBound returns the key in literal or, if isSuccessor, the next possible one.
func decodeKeyBound(name, literal string, isSuccessor bool) (key string, err error) {
	if literal == "" {
		return "", nil
	}
	if json.Unmarshal([]byte(literal), &key) != nil || strings.TrimSpace(literal) == "null" || len(key) > keyspace.MaxKeyBytes {
		return "", fmt.Errorf("%s of a query without an index is %.100s, expected a string of at most %d bytes", name, literal, keyspace.MaxKeyBytes)
	}
	if isSuccessor {
		key += "\x00"
	}
	return key, nil
}

func (p *Plan) lowerEnd(end string) {
	if p.End == "" || end < p.End {
		p.End = end
	}
}

// containsSortKey reports whether sortKey is in [p.Start, p.End).
func (p *Plan) containsSortKey(sortKey string) bool { return isInRange(sortKey, p.Start, p.End) }

func isInRange(key, start, end string) bool { return start <= key && (end == "" || key < end) }

// getCursorHeader ties a cursor to its index and direction. From wire.Version4 on it does not depend on the index's ID, which
// differs in a standby and after a rebuild.
func (p *Plan) getCursorHeader(clusterVersion wire.ClusterVersion) string {
	switch {
	case p.Index == nil:
		return p.encodeCursorHeader(0)
	case clusterVersion >= wire.Version4:
		return p.encodeCursorHeader(p.Index.OrderHash)
	}
	return p.encodeCursorHeader(p.Index.ID + 1)
}

func (p *Plan) encodeCursorHeader(indexTag uint64) string {
	header := 2 * indexTag
	if p.IsReverse {
		header++
	}
	return string(binary.AppendUvarint(nil, header))
}

// encodeCursor includes the object key if a transaction's writes may have duplicated the sort key of last.
func (p *Plan) encodeCursor(last entry, hasWrites bool) string {
	cursor := p.getCursorHeader(p.clusterVersion) + last.sortKey
	if hasWrites && p.isUnique() {
		cursor += cursorSeparator + last.objectKey
	}
	return base64.RawURLEncoding.EncodeToString([]byte(cursor))
}

func (p *Plan) isUnique() bool { return p.Index != nil && p.Index.Definition.IsUnique }

// isOnEarlierPage reports whether the cursor excludes an entry whose sort key is in the range.
func (p *Plan) isOnEarlierPage(e entry) bool {
	last := p.cursorEntry
	return last != nil && e.sortKey == last.sortKey && (e.objectKey == last.objectKey || e.objectKey < last.objectKey != p.IsReverse)
}

func (p *Plan) applyCursor(cursor string) error {
	decoded, err := base64.RawURLEncoding.DecodeString(cursor)
	sortKey, hasHeader := strings.CutPrefix(string(decoded), p.getCursorHeader(wire.Version4))
	if !hasHeader {
		sortKey, hasHeader = strings.CutPrefix(sortKey, p.getCursorHeader(wire.Version3))
	}
	if !hasHeader && p.Index != nil && p.Index.FormerID != 0 {
		sortKey, hasHeader = strings.CutPrefix(sortKey, p.encodeCursorHeader(p.Index.FormerID+1))
		if err == nil && hasHeader && !p.Index.KeepsFormerPosition(sortKey) {
			return fmt.Errorf("cursor %.100q is from before index %q was rebuilt, which may have changed the order at its position; start without a cursor",
				cursor, p.Index.Definition.Name)
		}
	}
	var objectKey string
	if p.isUnique() {
		sortKey, objectKey, _ = strings.Cut(sortKey, cursorSeparator)
	}
	maxBytes := keyspace.MaxKeyBytes
	if p.Index != nil {
		maxBytes = keyspace.MaxEntryKeyBytes
	}
	if err != nil || !hasHeader || sortKey == "" || len(sortKey) > maxBytes || len(objectKey) > keyspace.MaxKeyBytes || !utf8.ValidString(sortKey) {
		return fmt.Errorf("cursor %.100q is not that of a page with the same index and direction", cursor)
	}
	start, end := sortKey+"\x00", sortKey
	if objectKey != "" {
		start, end = sortKey, sortKey+"\x00"
		p.cursorEntry = &entry{sortKey: sortKey, objectKey: objectKey}
	}
	if p.IsReverse {
		p.lowerEnd(end)
	} else {
		p.Start = max(p.Start, start)
	}
	return nil
}
