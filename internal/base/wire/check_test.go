package wire

import (
	"strings"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
)

func buildCommit(writes ...*Write) *Request {
	return &Request{Operation: &Request_Commit{Commit: &Commit{AttemptTime: 1, Transaction: 1, Parts: []*Part{{Writes: writes}}}}}
}

func TestCheckRequestNamesTheCause(t *testing.T) {
	oversized, _ := (&Content{Value: make([]byte, keyspace.MaxObjectBytes)}).MarshalVT()
	locked, measured := buildCommit(), buildCommit()
	locked.GetCommit().HasAdvisoryLock, measured.GetCommit().Parts[0].MeasuredBytes = true, new(uint64)
	for expected, request := range map[string]*Request{
		"exactly one operation": {},
		"has_advisory_lock":     locked,
		"measured_bytes":        measured,
		"key size":              buildCommit(&Write{Key: strings.Repeat("k", keyspace.MaxKeyBytes+1)}),
		"UTF-8":                 buildCommit(&Write{Key: "\xff"}),
		"twice":                 buildCommit(&Write{Key: "a"}, &Write{Key: "a"}),
		"object size":           buildCommit(&Write{Key: "a", Content: oversized}),
		"malformed content":     buildCommit(&Write{Key: "a", Content: []byte{0xff}}),
		"ascending":             {Operation: &Request_Resolve{Resolve: &ResolveRequest{Participants: []uint32{0, 0}}}},
	} {
		if failure := CheckRequest(request, 1); !strings.Contains(failure.GetMessage(), expected) {
			t.Errorf("failure is %v, expected one that mentions %q", failure, expected)
		}
	}
	if failure := CheckRequest(buildCommit(&Write{Key: "a"}), 1); failure != nil {
		t.Errorf("a valid commit was refused: %v", failure)
	}
}

func FuzzCheckRequest(f *testing.F) {
	seed, _ := buildCommit(&Write{Key: "a", RefEdits: []*RefEdit{{Ref: &Ref{Key: "b"}}}}).MarshalVT()
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		var request Request
		if request.UnmarshalVTUnsafe(data) != nil || CheckRequest(&request, 4) != nil {
			return
		}
		for _, part := range request.GetCommit().GetParts() {
			for _, write := range part.Writes {
				if write.Relocation != nil || !keyspace.IsMovable(write.Key) && keyspace.FindShard(write.Key, 4) != part.Shard {
					t.Fatalf("key %q was accepted on shard %d", write.Key, part.Shard)
				}
			}
		}
	})
}

type decodable interface {
	UnmarshalVTUnsafe(data []byte) error
	MarshalVT() ([]byte, error)
}

// FuzzMessages covers every top-level message of the network and the disk.
func FuzzMessages(f *testing.F) {
	seed, _ := (&Messages{Accepts: []*Accept{{Shard: 1, Entries: [][]byte{{0}}}}}).MarshalVT()
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		for rest := data; len(rest) > 0; {
			var err error
			if _, _, rest, err = CutMessage(rest); err != nil {
				break
			}
		}
		for _, message := range []decodable{
			&Hello{}, &Welcome{}, &RequestBatch{}, &ResponseBatch{}, &PeerBatch{}, &Messages{}, &LogBatch{}, &Layout{}, &Content{},
			&Vote{}, &Decision{}, &LowWatermark{}, &Configuration{}, &CounterSet{}, &NodeCheckpoint{}, &ReplicaCheckpoint{},
		} {
			if message.UnmarshalVTUnsafe(data) != nil {
				continue
			}
			if _, err := message.MarshalVT(); err != nil {
				t.Fatalf("a decoded %T cannot be encoded: %v", message, err)
			}
		}
	})
}
