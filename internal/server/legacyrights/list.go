// Package legacyrights has the roles and revocations of a cluster below version 3, until the upgrade stores them as objects.
//
// There, the roles are in the layout, and each server has a file of revocations that servers merge in any order. This
// release starts no change of either, but takes part in those of a server that has not been upgraded. The first release
// that cannot be upgraded to from version 2 can delete the package.
package legacyrights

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
	"github.com/dalmoor-freight/qgraph/internal/server/metadatacache"
)

// Config connects Rights to its server.
type Config struct {
	metadatacache.Peers
	// ListFileRevocations returns the names that the server's CA file revokes.
	ListFileRevocations func() []string
	// Save stores its argument durably, for a later Load.
	Save func(encoded []byte) error
}

// Rights is one server's copy. It is safe for concurrent use.
type Rights struct {
	Config
	writeMutex sync.Mutex
	list       atomic.Pointer[wire.Revocations] // immutable, and without a cluster ID
	peerLayout atomic.Pointer[wire.Layout]      // the newest that Exchange has fetched
}

// New returns Rights without a revocation.
func New(config Config) *Rights {
	r := &Rights{Config: config}
	r.list.Store(newList(nil, nil))
	return r
}

func newList(generations, reservations map[string]uint64) *wire.Revocations {
	hash := sha256.New()
	for _, name := range slices.Sorted(maps.Keys(generations)) {
		_, _ = fmt.Fprintln(hash, name, generations[name]) // a hash never fails
	}
	for _, name := range slices.Sorted(maps.Keys(reservations)) {
		_, _ = fmt.Fprintln(hash, name, "reserved", reservations[name])
	}
	return &wire.Revocations{Generations: generations, Reservations: reservations, Digest: hash.Sum(nil)}
}

// Load replaces the revocations by saved ones, which keep pointing into encoded. It fails if encoded is damaged.
func (r *Rights) Load(encoded []byte) error {
	list := new(wire.Revocations)
	if err := list.UnmarshalVTUnsafe(encoded); err != nil {
		return err
	}
	if digest := newList(list.Generations, list.Reservations).Digest; !slices.Equal(digest, list.Digest) {
		return fmt.Errorf("the digest is %x, expected %x", digest, list.Digest)
	}
	r.list.Store(list)
	return nil
}

// IsRevoked reports whether the credentials with name are revoked.
func (r *Rights) IsRevoked(name string) bool { return r.list.Load().Generations[name]%2 == 1 }

// ListRoles returns the roles of the newest known layout. The node learns a layout only once it already serves.
func (r *Rights) ListRoles() []*wire.Role {
	layout := r.GetLayout()
	if fetched := r.peerLayout.Load(); fetched.GetVersion() > layout.GetVersion() {
		layout = fetched
	}
	return layout.GetRoles()
}

// mergeMaximums returns the higher value of current and received for each name.
func mergeMaximums(current, received map[string]uint64) (map[string]uint64, error) {
	merged := map[string]uint64{}
	maps.Copy(merged, current)
	for name, value := range received {
		if err := auth.CheckName(name); err != nil {
			return nil, err
		}
		if value > merged[name] {
			merged[strings.Clone(name)] = value // name may point into a frame
		}
	}
	return merged, nil
}

// merge adopts the higher generations and reservations of received, and then revokes the names of the CA file, which no
// command can override. The result takes effect once it is saved.
func (r *Rights) merge(received *wire.Revocations) error {
	r.writeMutex.Lock()
	defer r.writeMutex.Unlock()
	current := r.list.Load()
	generations, err := mergeMaximums(current.Generations, received.GetGenerations())
	if err != nil {
		return err
	}
	reservations, err := mergeMaximums(current.Reservations, received.GetReservations())
	if err != nil {
		return err
	}
	for _, name := range r.ListFileRevocations() {
		if generations[name]%2 == 0 {
			generations[name] = max(generations[name], reservations[name]) | 1
		}
	}
	maps.DeleteFunc(reservations, func(name string, reserved uint64) bool { return reserved <= generations[name] })
	merged := newList(generations, reservations)
	if slices.Equal(merged.Digest, current.Digest) {
		return nil
	}
	if err := r.Save(wire.Encode(merged)); err != nil {
		return err
	}
	r.list.Store(merged)
	return nil
}
