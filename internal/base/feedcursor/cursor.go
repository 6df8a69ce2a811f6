// Package feedcursor defines the order of the change feed (H7), and the text form of a position in it.
package feedcursor

import (
	"cmp"
	"encoding/base32"
	"encoding/binary"
	"fmt"
	"math"
	"strings"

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

const (
	encodedBytes = 34
	// successorMark sorts after every digit of encoding.
	successorMark = "w"
)

// encoding keeps the order of bytes.
var encoding = base32.NewEncoding("0123456789abcdefghijklmnopqrstuv").WithPadding(base32.NoPadding)

// Format returns the text of c, which is valid only in the cluster with the given ID. Texts sort as their cursors do: those of one
// cluster, and from committime.FirstSuccessorTime on those of all clusters, because the ID then comes last (H13).
func (c Cursor) Format(clusterID uint64) string {
	isSuccessor, data := c.Time >= committime.FirstSuccessorTime, make([]byte, 0, encodedBytes)
	if !isSuccessor {
		data = binary.BigEndian.AppendUint64(data, clusterID)
	}
	for _, field := range [...]uint64{c.Time, c.AttemptTime, c.AttemptNonce} {
		data = binary.BigEndian.AppendUint64(data, field)
	}
	if data = binary.BigEndian.AppendUint16(data, c.Member); isSuccessor {
		return successorMark + encoding.EncodeToString(binary.BigEndian.AppendUint64(data, clusterID))
	}
	return encoding.EncodeToString(data)
}

// Parse reverses Format.
func Parse(text string) (c Cursor, clusterID uint64, err error) {
	var data []byte
	digits, isSuccessor := strings.CutPrefix(text, successorMark)
	if len(digits) == encoding.EncodedLen(encodedBytes) {
		data, err = encoding.DecodeString(digits)
	}
	if err == nil && len(data) == encodedBytes {
		id, position := data[:8], data[8:]
		if isSuccessor {
			id, position = data[encodedBytes-8:], data
		}
		getField := func(index int) uint64 { return binary.BigEndian.Uint64(position[8*index:]) }
		c = Cursor{getField(0), getField(1), getField(2), binary.BigEndian.Uint16(position[24:])}
		if c.Time <= math.MaxInt64 && isSuccessor == (c.Time >= committime.FirstSuccessorTime) {
			return c, binary.BigEndian.Uint64(id), nil
		}
	}
	return Cursor{}, 0, fmt.Errorf("%.80q is not a cursor of the change feed, %q or %q", text, Earliest, Latest)
}
