package wire

import (
	"iter"
	"sync/atomic"

	"google.golang.org/protobuf/encoding/protowire"
)

// RetainsChanges reports whether the cluster keeps a change log (H7). l must be a response to AdminRequest.get_layout:
// servers use Metadata.FindChangeRetention.
func (l *Layout) RetainsChanges() bool { return l.GetChangeRetention() != nil }

// UpdateRetainsChanges stores r.RetainsChanges in known, if r has a valid one.
func (r *Response) UpdateRetainsChanges(known *atomic.Bool) {
	if r != nil && (r.RetainsChanges || r.HighestCommitTime != 0) && known.Load() != r.RetainsChanges {
		known.Store(r.RetainsChanges)
	}
}

// IndexOnlyOrigin is the Part.Origin of a part that writes only index entries. It must not be modified.
var IndexOnlyOrigin = Encode(&ChangeOrigin{IsIndexOnly: true})

// SplitChanges iterates over a ChangeBlock.Changes that a server has encoded. It yields each change's commit time, and
// its encoding with the length prefix.
func SplitChanges(changes []byte) iter.Seq2[uint64, []byte] {
	return func(yield func(uint64, []byte) bool) {
		for remaining := changes; len(remaining) > 0; {
			encoded, rest, ok := CutLengthPrefixed(remaining)
			if !ok {
				panic("a list of changes is truncated")
			}
			if !yield(PeekFixed64(encoded, 1), remaining[:len(remaining)-len(rest)]) {
				return
			}
			remaining = rest
		}
	}
}

// DecodeChange decodes a result of SplitChanges into change, which shares its memory.
func DecodeChange(prefixed []byte, change *LoggedChange) {
	encoded, _, _ := CutLengthPrefixed(prefixed)
	MustDecode(encoded, change)
}

// PeekChangeAttempt returns the attempt of a result of SplitChanges.
func PeekChangeAttempt(prefixed []byte) AttemptID {
	encoded, _, _ := CutLengthPrefixed(prefixed)
	attemptTime, _ := protowire.ConsumeVarint(findField(encoded, 3))
	return AttemptID{Time: attemptTime, Nonce: PeekFixed64(encoded, 4)}
}

// OmitLastWrites removes the content of each key's last write from members, as BatchMember.Writes requires.
func OmitLastWrites(members []*BatchMember) {
	lastWrites := map[string]*Write{}
	for _, member := range members {
		for _, write := range member.Writes {
			lastWrites[write.Key] = write
		}
	}
	for _, write := range lastWrites {
		write.Content, write.RefEdits = nil, nil
	}
}

// ChangeGapsGauge names the gauge of the replicas that have lost retained changes, and are copying them again.
const ChangeGapsGauge = "change_log_gaps"
