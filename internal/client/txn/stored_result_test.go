package txn

import (
	"bytes"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/funcabi"
)

func TestIdempotencyRecordWithAResultIsWellFormed(t *testing.T) {
	for _, length := range []int{0, 1, resultChunkBytes, resultChunkBytes + 1, funcabi.MaxResultBytes} {
		result := bytes.Repeat([]byte{0xff}, length)
		record, err := decodeObject("k", appendStoredResult(encodeIdempotencyRecord("k", "digest", false), "k", result), nil, 1)
		if err != nil || !IsIdempotencyRecord(record) || len(record.Value) != committedRecordBytes {
			t.Fatalf("the record with a result of %d bytes is malformed: %v", length, err)
		}
		if !bytes.Equal(decodeStoredResult(record), result) || getRequestDigest(record) != "digest" {
			t.Errorf("the record has lost its digest or its result of %d bytes", length)
		}
	}
}
