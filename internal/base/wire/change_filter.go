package wire

import (
	"encoding/binary"
	"math"
	"slices"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/dalmoor-freight/qgraph/internal/base/feedcursor"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
)

// A leader filters each of its changes once per partition, so this file works on encodings and decodes nothing.

// Field numbers of LoggedChange, ChangeOrigin and BatchMember.
const (
	changeWritesField, changeAddsField, changeOriginField = 6, 7, 8

	originWallTimeField, originPrincipalField, originMembersField    = 1, 2, 3
	originKeyHashesField, originListsKeysField, originExclusionField = 5, 6, 8

	memberWritesField, memberAddsField = 2, 3
)

// cutNextField splits the first field off a message whose tags have one byte. value has no length prefix.
func cutNextField(message []byte) (number byte, value, rest []byte) {
	if kind := protowire.Type(message[0] & 7); kind != protowire.BytesType {
		rest = skipValue(message[1:], kind)
		return message[0] >> 3, message[1 : len(message)-len(rest)], rest
	}
	value, rest, _ = CutLengthPrefixed(message[1:])
	return message[0] >> 3, value, rest
}

// hashEncodedKey takes an encoded Write or Add.
func hashEncodedKey(encoded []byte) uint32 {
	return feedcursor.HashKey(ViewString(findField(encoded, 1)))
}

// ListOtherKeys records in o, the origin of described, the keys that the other parts change. A reader of one of those needs o.
func (o *ChangeOrigin) ListOtherKeys(parts []*Part, described *Part) {
	o.ListsOtherKeys = true
	for _, part := range parts {
		if part == described {
			continue
		}
		for _, write := range part.Writes {
			if !strings.HasPrefix(write.Key, keyspace.EntryPrefix) {
				o.OtherKeyHashes = binary.BigEndian.AppendUint32(o.OtherKeyHashes, feedcursor.HashKey(write.Key))
			}
		}
		for _, add := range part.Adds {
			o.OtherKeyHashes = binary.BigEndian.AppendUint32(o.OtherKeyHashes, feedcursor.HashKey(add.Key))
		}
	}
}

// AppendKeyHashes takes a result of SplitChanges, and appends the feedcursor.HashKey of each key whose readers need that
// change. isNeededByAll is true of the origin of an attempt whose other keys are unknown, as cluster version 2 has logged it.
func AppendKeyHashes(hashes []uint32, prefixed []byte) (_ []uint32, wallTimeUs int64, isNeededByAll bool) {
	var origin []byte
	for fields, _, _ := CutLengthPrefixed(prefixed); len(fields) > 0; {
		number, value, rest := cutNextField(fields)
		switch fields = rest; number {
		case changeWritesField, changeAddsField:
			hashes = append(hashes, hashEncodedKey(value))
		case changeOriginField:
			origin = value
		}
	}
	for len(origin) > 0 {
		number, value, rest := cutNextField(origin)
		switch origin = rest; number {
		case originWallTimeField:
			decoded, _ := binary.Uvarint(value)
			wallTimeUs = int64(decoded)
		case originPrincipalField:
			isNeededByAll = true
		case originMembersField:
			hashes = appendMemberKeyHashes(hashes, value)
		case originKeyHashesField:
			for ; len(value) >= 4; value = value[4:] {
				hashes = append(hashes, binary.BigEndian.Uint32(value))
			}
		case originListsKeysField:
			isNeededByAll = false
		}
	}
	return hashes, wallTimeUs, isNeededByAll
}

// appendMemberKeyHashes is needed because no part has a key whose members' adds cancel each other.
func appendMemberKeyHashes(hashes []uint32, member []byte) []uint32 {
	for len(member) > 0 {
		number, value, rest := cutNextField(member)
		if member = rest; number == memberWritesField || number == memberAddsField {
			hashes = append(hashes, hashEncodedKey(value))
		}
	}
	return hashes
}

// NewChangeFilter returns the filter of r's partition, key and time, or nil if that passes every change.
func NewChangeFilter(r *ReadFeedRequest) *ChangeFilter {
	if r.PartitionCount <= 1 && r.Key == "" && r.SinceUs == 0 {
		return nil
	}
	f := &ChangeFilter{SinceUs: r.SinceUs}
	if f.FirstKeyHash, f.LastKeyHash = feedcursor.GetHashRange(r.PartitionIndex, r.PartitionCount); r.Key != "" {
		f.FirstKeyHash, f.LastKeyHash = feedcursor.HashKey(r.Key), feedcursor.HashKey(r.Key)
	}
	return f
}

// GetShare returns the fraction of all keys that f passes. f may be nil.
func (f *ChangeFilter) GetShare() float64 {
	if f == nil {
		return 1
	}
	return (float64(f.LastKeyHash-f.FirstKeyHash) + 1) / (math.MaxUint32 + 1)
}

// HasOneKey reports whether f passes only one key hash. f may be nil.
func (f *ChangeFilter) HasOneKey() bool { return f != nil && f.FirstKeyHash == f.LastKeyHash }

func (f *ChangeFilter) containsHash(hash uint32) bool {
	return hash-f.FirstKeyHash <= f.LastKeyHash-f.FirstKeyHash
}

// Matches takes the results of AppendKeyHashes for one change.
func (f *ChangeFilter) Matches(hashes []uint32, wallTimeUs int64, isNeededByAll bool) bool {
	return wallTimeUs >= f.SinceUs && (isNeededByAll || slices.ContainsFunc(hashes, f.containsHash))
}

// KeyBuckets has a bit for each of 64 equal ranges of feedcursor.HashKey.
type KeyBuckets uint64

const bucketShift = 32 - 6

// FindKeyBuckets takes the results of AppendKeyHashes for one change.
func FindKeyBuckets(hashes []uint32, isNeededByAll bool) (buckets KeyBuckets) {
	if isNeededByAll {
		return math.MaxUint64
	}
	for _, hash := range hashes {
		buckets |= 1 << (hash >> bucketShift)
	}
	return buckets
}

// GetBuckets returns those of the keys that f, which may be nil, passes. Unless isExact, a change in one of them may not match f.
func (f *ChangeFilter) GetBuckets() (_ KeyBuckets, isExact bool) {
	if f == nil {
		return math.MaxUint64, true
	}
	first, last := f.FirstKeyHash>>bucketShift, f.LastKeyHash>>bucketShift
	isExact = f.SinceUs == 0 && f.FirstKeyHash == first<<bucketShift && f.LastKeyHash+1 == (last+1)<<bucketShift
	return math.MaxUint64 >> (63 - (last - first)) << first, isExact
}

// AppendChange appends prefixed, a result of SplitChanges, without the writes and adds of the keys that f does not pass.
// Every member of a batch stays, because its index is part of its cursor.
func (f *ChangeFilter) AppendChange(output, prefixed []byte) []byte {
	change, _, _ := CutLengthPrefixed(prefixed)
	return f.appendMessage(output, change, &changeLayout)
}

// messageLayout has the numbers of the fields that a ChangeFilter does not simply copy. 0 means none.
type messageLayout struct {
	writes, adds, omitted, nested byte
	nestedLayout                  *messageLayout
}

var (
	memberLayout = messageLayout{writes: memberWritesField, adds: memberAddsField}
	originLayout = messageLayout{omitted: originKeyHashesField, nested: originMembersField, nestedLayout: &memberLayout}
	changeLayout = messageLayout{writes: changeWritesField, adds: changeAddsField, nested: changeOriginField, nestedLayout: &originLayout}
)

// appendMessage appends the filtered message after its length.
func (f *ChangeFilter) appendMessage(output, message []byte, layout *messageLayout) []byte {
	start := len(output)
	for output = append(output, 0); len(message) > 0; {
		number, value, rest := cutNextField(message)
		switch {
		case number == layout.omitted, (number == layout.writes || number == layout.adds) && !f.containsHash(hashEncodedKey(value)):
		case number == layout.nested:
			output = f.appendMessage(append(output, message[0]), value, layout.nestedLayout)
		default:
			output = append(output, message[:len(message)-len(rest)]...)
		}
		message = rest
	}
	var prefix [binary.MaxVarintLen32]byte
	return slices.Replace(output, start, start+1, prefix[:binary.PutUvarint(prefix[:], uint64(len(output)-start-1))]...)
}
