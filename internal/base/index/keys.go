package index

import (
	"strconv"
	"strings"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

const (
	// EntryPrefix starts the key of every entry.
	EntryPrefix = keyspace.EntryPrefix
	// PrefixEnd is above everything that may follow a partition's prefix or an encoded value.
	PrefixEnd = "~"

	uniqueSuffix = "!"
)

// IsEntryKey reports whether key is that of an entry, or a bound of a range of entries.
func IsEntryKey(key string) bool { return strings.HasPrefix(key, EntryPrefix) }

// IsUniqueEntryKey reports whether key is that of an entry that only one object may have.
func IsUniqueEntryKey(key string) bool {
	return IsEntryKey(key) && strings.HasSuffix(key, uniqueSuffix)
}

// ParseEntryKey splits a key that starts with a partition's prefix.
func ParseEntryKey(key string) (id uint64, sortKey string, ok bool) {
	if !IsEntryKey(key) {
		return 0, "", false
	}
	_, rest, _ := strings.Cut(key, "}")
	idText, sortKey, found := strings.Cut(rest, "/")
	id, err := strconv.ParseUint(idText, 10, 64)
	return id, sortKey, found && err == nil
}

// EncodeEntryContent returns the encoded wire.Content of an entry of the object with objectKey.
func EncodeEntryContent(objectKey string) []byte {
	return wire.Encode(&wire.Content{Value: []byte(objectKey)})
}

// DecodeEntryContent returns the key of an entry's object. It shares the memory of content.
func DecodeEntryContent(content []byte) (objectKey string) { return wire.FindValue(content) }
