// Package revocation keeps the cluster's list of revoked credential names.
//
// Every server stores a copy, and servers merge their copies in any order. No shard is involved, so a
// revocation takes effect while shards are down.
package revocation

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/net/auth"
)

// maxNameCount keeps the list within one frame.
const maxNameCount = 500_000

// List is one server's copy. It is safe for concurrent use.
type List struct {
	save       func(encoded []byte) error
	writeMutex sync.Mutex
	state      atomic.Pointer[wire.Revocations] // immutable, and without a cluster ID
}

// NewList returns an empty list. save must store its argument durably, for a later Load.
func NewList(save func(encoded []byte) error) *List {
	list := &List{save: save}
	list.state.Store(newState(nil))
	return list
}

func newState(generations map[string]uint64) *wire.Revocations {
	hash := sha256.New()
	for _, name := range slices.Sorted(maps.Keys(generations)) {
		_, _ = fmt.Fprintln(hash, name, generations[name]) // a hash never fails
	}
	return &wire.Revocations{Generations: generations, Digest: hash.Sum(nil)}
}

// Load replaces the list by a saved one. It fails if encoded is damaged.
func (l *List) Load(encoded []byte) error {
	state := new(wire.Revocations)
	if err := state.UnmarshalVT(encoded); err != nil {
		return err
	}
	if digest := newState(state.Generations).Digest; !slices.Equal(digest, state.Digest) {
		return fmt.Errorf("the digest is %x, expected %x", digest, state.Digest)
	}
	l.state.Store(state)
	return nil
}

// IsRevoked reports whether the credentials with name are revoked.
func (l *List) IsRevoked(name string) bool {
	return isRevokedGeneration(l.state.Load().Generations[name])
}

func isRevokedGeneration(generation uint64) bool { return generation%2 == 1 }

// setRevoked advances the generation of each of names that is not in the state isRevoked.
func (l *List) setRevoked(isRevoked bool, names ...string) error {
	current, changes := l.state.Load().Generations, map[string]uint64{}
	for _, name := range names {
		if isRevokedGeneration(current[name]) != isRevoked {
			changes[name] = current[name] + 1
		}
	}
	return l.merge(changes)
}

// merge adopts the generations that are higher than the list's. They take effect once they are saved.
func (l *List) merge(generations map[string]uint64) error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	current, merged := l.state.Load().Generations, map[string]uint64{}
	for name, generation := range generations {
		if generation <= current[name] {
			continue
		}
		if err := auth.CheckName(name); err != nil {
			return err
		}
		merged[strings.Clone(name)] = generation // name may point into a frame
	}
	if len(merged) == 0 {
		return nil
	}
	for name, generation := range current {
		merged[name] = max(merged[name], generation)
	}
	if len(merged) > maxNameCount {
		return fmt.Errorf("the revocation list would have %d names, over the limit of %d", len(merged), maxNameCount)
	}
	state := newState(merged)
	encoded, err := state.MarshalVT()
	if err != nil {
		return err
	}
	if err := l.save(encoded); err != nil {
		return err
	}
	l.state.Store(state)
	return nil
}
