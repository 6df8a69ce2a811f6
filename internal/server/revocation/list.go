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
	list.state.Store(newState(nil, nil))
	return list
}

func newState(generations, reservations map[string]uint64) *wire.Revocations {
	hash := sha256.New()
	for _, name := range slices.Sorted(maps.Keys(generations)) {
		_, _ = fmt.Fprintln(hash, name, generations[name]) // a hash never fails
	}
	for _, name := range slices.Sorted(maps.Keys(reservations)) {
		_, _ = fmt.Fprintln(hash, name, "reserved", reservations[name])
	}
	return &wire.Revocations{Generations: generations, Reservations: reservations, Digest: hash.Sum(nil)}
}

// Load replaces the list by a saved one. It fails if encoded is damaged.
func (l *List) Load(encoded []byte) error {
	state := new(wire.Revocations)
	if err := wire.Decode(encoded, state); err != nil {
		return err
	}
	if digest := newState(state.Generations, state.Reservations).Digest; !slices.Equal(digest, state.Digest) {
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

// getBaseGeneration returns the highest even generation that state has reached or reserved for name.
func getBaseGeneration(state *wire.Revocations, name string) uint64 {
	return max(state.Generations[name], state.Reservations[name]) &^ 1
}

// setRevoked advances the generation of each of names that is not in the state isRevoked, past its reservation.
func (l *List) setRevoked(isRevoked bool, names ...string) error {
	current, changes := l.state.Load(), map[string]uint64{}
	for _, name := range names {
		if isRevokedGeneration(current.Generations[name]) != isRevoked {
			changes[name] = getBaseGeneration(current, name) + 2
			if isRevoked {
				changes[name]--
			}
		}
	}
	return l.merge(&wire.Revocations{Generations: changes})
}

// mergeEntries returns the maximum of current and received for each name. It ignores received entries up to lowerBounds.
func mergeEntries(current, received, lowerBounds map[string]uint64) (merged map[string]uint64, isChanged bool, _ error) {
	merged = map[string]uint64{}
	for name, generation := range received {
		if generation <= max(current[name], lowerBounds[name]) {
			continue
		}
		if err := auth.CheckName(name); err != nil {
			return nil, false, err
		}
		merged[strings.Clone(name)] = generation // name may point into a frame
	}
	if len(merged) == 0 {
		return current, false, nil
	}
	for name, generation := range current {
		merged[name] = max(merged[name], generation)
	}
	return merged, true, nil
}

// merge adopts the generations and reservations that are higher than the list's. They take effect once they are saved.
func (l *List) merge(received *wire.Revocations) error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	current := l.state.Load()
	generations, hasNewGeneration, err := mergeEntries(current.Generations, received.GetGenerations(), nil)
	if err != nil {
		return err
	}
	reservations, hasNewReservation, err := mergeEntries(current.Reservations, received.GetReservations(), generations)
	if err != nil || !hasNewGeneration && !hasNewReservation {
		return err
	}
	reservations = maps.Clone(reservations)
	maps.DeleteFunc(reservations, func(name string, reserved uint64) bool { return reserved <= generations[name] })
	if nameCount := len(generations) + len(reservations); nameCount > maxNameCount {
		return fmt.Errorf("the revocation list would have %d names, over the limit of %d", nameCount, maxNameCount)
	}
	state := newState(generations, reservations)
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
