package txn

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// Attempt identifies one attempt to commit, and holds all that any client needs to resolve it.
// It is comparable and marshals as text.
type Attempt struct {
	id           wire.AttemptID
	clusterID    uint64
	participants string // as in wire.ResolveRequest, each a varint
}

func newAttempt(clusterID uint64, commit *wire.Commit) Attempt {
	retainingShard := commit.FindRetainingShard()
	participants := binary.AppendUvarint(nil, uint64(retainingShard))
	for _, part := range commit.Parts {
		if part.Shard != retainingShard {
			participants = binary.AppendUvarint(participants, uint64(part.Shard))
		}
	}
	return Attempt{wire.AttemptID{Time: commit.AttemptTime, Nonce: commit.AttemptNonce}, clusterID, string(participants)}
}

// GetAttemptID returns the ID by which servers know attempt.
func GetAttemptID(attempt Attempt) wire.AttemptID { return attempt.id }

// String returns the text form. It starts with the ID that the servers' messages use.
func (a Attempt) String() string {
	return fmt.Sprintf("%s.%016x.%s", a.id, a.clusterID, base64.RawURLEncoding.EncodeToString([]byte(a.participants)))
}

// MarshalText implements encoding.TextMarshaler.
func (a Attempt) MarshalText() ([]byte, error) { return []byte(a.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (a *Attempt) UnmarshalText(text []byte) error {
	id, rest, _ := strings.Cut(string(text), ".")
	timeText, nonceText, _ := strings.Cut(id, "-")
	clusterText, participantsText, _ := strings.Cut(rest, ".")
	participants, err := base64.RawURLEncoding.DecodeString(participantsText)
	parsed := Attempt{participants: string(participants)}
	valid := err == nil && len(parsed.listParticipants()) > 0
	parseField := func(field string) uint64 {
		value, err := strconv.ParseUint(field, 16, 64)
		valid = valid && err == nil
		return value
	}
	parsed.id = wire.AttemptID{Time: parseField(timeText), Nonce: parseField(nonceText)}
	parsed.clusterID = parseField(clusterText)
	if !valid {
		return fmt.Errorf("%w: %.100q is not the text form of an attempt", ErrInvalid, text)
	}
	*a = parsed
	return nil
}

// listParticipants returns nil if the encoded list is malformed.
func (a Attempt) listParticipants() []uint32 {
	var shards []uint32
	for rest := []byte(a.participants); len(rest) > 0; {
		shard, length := binary.Uvarint(rest)
		if length <= 0 || shard > math.MaxUint32 || !wire.CanAppendParticipant(shards, uint32(shard)) {
			return nil
		}
		shards, rest = append(shards, uint32(shard)), rest[length:]
	}
	return shards
}
