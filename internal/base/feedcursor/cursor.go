// Package feedcursor defines the order of the change feed (H7), and the text form of a position in it.
package feedcursor

import (
	"cmp"
	"encoding/base32"
	"encoding/binary"
	"fmt"
	"math"

	"github.com/dalmoor-freight/qgraph/internal/base/committime"
)

// These stand for a cursor in a request.
const (
	// Earliest precedes the oldest transaction that is retained.
	Earliest = "earliest"
	// Latest follows every transaction that committed before the request, and precedes those that begin after its response.
	Latest = "latest"
)

// RestoredClusterID is in the cursor of a consumer that a restore has stored. No cluster has that ID.
const RestoredClusterID = 0

// Cursor is the sort key of a transaction. As a position, it lies just after that transaction.
type Cursor struct {
	Time                      committime.Time
	AttemptTime, AttemptNonce uint64
	Member                    uint16
}

// NewAfter returns the cursor after all transactions through commitTime.
func NewAfter(commitTime committime.Time) Cursor {
	return Cursor{commitTime, math.MaxUint64, math.MaxUint64, math.MaxUint16}
}

// Compare orders two cursors of one cluster.
func (c Cursor) Compare(other Cursor) int {
	if c.Time != other.Time {
		return cmp.Compare(c.Time, other.Time)
	}
	return cmp.Or(cmp.Compare(c.AttemptTime, other.AttemptTime), cmp.Compare(c.AttemptNonce, other.AttemptNonce), cmp.Compare(c.Member, other.Member))
}

// GetCompleteTime returns the highest time that no transaction after c has.
func (c Cursor) GetCompleteTime() committime.Time {
	if c == NewAfter(c.Time) {
		return c.Time
	}
	return max(c.Time, 1) - 1
}

const encodedBytes = 34

// encoding keeps the order of bytes, so the texts of one cluster sort as its cursors do.
var encoding = base32.NewEncoding("0123456789abcdefghijklmnopqrstuv").WithPadding(base32.NoPadding)

// Format returns the text of c, which is valid only in the cluster with the given ID.
func (c Cursor) Format(clusterID uint64) string {
	data := make([]byte, 0, encodedBytes)
	for _, field := range [...]uint64{clusterID, c.Time, c.AttemptTime, c.AttemptNonce} {
		data = binary.BigEndian.AppendUint64(data, field)
	}
	return encoding.EncodeToString(binary.BigEndian.AppendUint16(data, c.Member))
}

// Parse reverses Format.
func Parse(text string) (c Cursor, clusterID uint64, err error) {
	var data []byte
	if len(text) == encoding.EncodedLen(encodedBytes) {
		data, err = encoding.DecodeString(text)
	}
	getField := func(index int) uint64 { return binary.BigEndian.Uint64(data[8*index:]) }
	if err != nil || len(data) != encodedBytes || getField(1) > math.MaxInt64 {
		return Cursor{}, 0, fmt.Errorf("%.80q is not a cursor of the change feed, %q or %q", text, Earliest, Latest)
	}
	return Cursor{getField(1), getField(2), getField(3), binary.BigEndian.Uint16(data[32:])}, getField(0), nil
}
