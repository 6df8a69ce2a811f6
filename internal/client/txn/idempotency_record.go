package txn

import (
	"encoding/base64"
	"encoding/binary"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/funcabi"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
)

// IdempotencyPrefix starts the key of each object that records an idempotency key.
const IdempotencyPrefix = keyspace.IdempotencyPrefix

// IdempotencyRetention is how long a committed idempotency key is remembered, at least.
const IdempotencyRetention = 24 * time.Hour

// The format of an idempotency record is described in docs/formats.md.
const (
	committedRecordBytes = 8
	cancelledRecordBytes = 9
	resultChunkBytes     = keyspace.MaxKeyBytes / 4 * 3
	maxRecordRefs        = 2 + funcabi.MaxResultBytes/resultChunkBytes

	// datedFlag marks a time that a janitor took after the record's commit.
	datedFlag uint64 = 1 << 63
	// undatedTime is the time of a record that no janitor has dated yet.
	undatedTime = datedFlag - 1
)

// encodeIdempotencyRecord returns the content of a new record. requestDigest may be empty.
func encodeIdempotencyRecord(key, requestDigest string, isCancelled bool) []byte {
	value := binary.BigEndian.AppendUint64(nil, undatedTime)
	if isCancelled {
		value = append(value, 0)
	}
	if requestDigest == "" {
		return encodeContent(value, nil)
	}
	// The digest is not in the value, because released clients read any longer value as a cancellation.
	return encodeContent(value, []Ref{{Label: requestDigest, Key: key}})
}

// appendStoredResult returns the content of a record that has a request digest, with result added. Each further
// reference holds one chunk in its label.
func appendStoredResult(content []byte, key string, result []byte) []byte {
	var refs []Ref
	for chunk := range slices.Chunk(result, resultChunkBytes) {
		refs = append(refs, Ref{Label: base64.RawStdEncoding.EncodeToString(chunk), Key: key})
	}
	return appendContent(slices.Clip(content), nil, refs)
}

func decodeStoredResult(record Object) (result []byte) {
	for _, ref := range record.Refs[min(1, len(record.Refs)):] {
		// Only the record's own principal can have written a malformed label.
		result, _ = base64.RawStdEncoding.AppendDecode(result, []byte(ref.Label))
	}
	return result
}

// getRequestDigest returns the Options.RequestDigest of the transaction that wrote record.
func getRequestDigest(record Object) string {
	if len(record.Refs) == 0 {
		return ""
	}
	return record.Refs[0].Label
}

// IsIdempotencyRecord reports whether the content of object is a well-formed idempotency record.
func IsIdempotencyRecord(object Object) bool {
	return (len(object.Value) == committedRecordBytes || len(object.Value) == cancelledRecordBytes) &&
		len(object.Refs) <= maxRecordRefs &&
		!slices.ContainsFunc(object.Refs, func(ref Ref) bool { return len(ref.Label) > keyspace.MaxKeyBytes })
}

// GetIdempotencyDate returns the cluster time that DateIdempotencyRecord stored in a well-formed record.
func GetIdempotencyDate(record Object) (clusterTime uint64, isDated bool) {
	field := binary.BigEndian.Uint64(record.Value)
	return field &^ datedFlag, field&datedFlag != 0
}

// DateIdempotencyRecord rewrites a well-formed record with clusterTime, which must follow its commit.
func (t *Tx) DateIdempotencyRecord(record Object, clusterTime uint64) error {
	value := slices.Clone(record.Value)
	binary.BigEndian.PutUint64(value, clusterTime|datedFlag)
	return t.Put(record.Key, value, record.Refs...)
}
