package deployment

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

const (
	catalogFileName = "catalog"
	// reservationName is that of the entry with the last reserved sequence. No function has it.
	reservationName = ""
)

// version2Catalog is one server's list of functions in a cluster below version 3. Copies can be merged in any order. It is safe for concurrent use.
type version2Catalog struct {
	files      Files
	writeMutex sync.Mutex
	state      atomic.Pointer[wire.FunctionCatalog] // immutable
	// generation is the sum of the functions' sequences. So a catalog with a higher one has an entry that this one lacks.
	generation atomic.Uint64
}

func (c *version2Catalog) setState(state *wire.FunctionCatalog) {
	var generation uint64
	for _, entry := range state.Entries {
		if entry.Name != reservationName {
			generation += getSequence(entry)
		}
	}
	c.state.Store(state)
	c.generation.Store(generation)
}

func newCatalogState(entries []*wire.FunctionEntry) *wire.FunctionCatalog {
	state := &wire.FunctionCatalog{Entries: entries}
	digest := sha256.Sum256(wire.Encode(state))
	state.Digest = digest[:]
	return state
}

// load reads the saved catalog. After an error, the catalog is empty.
func (c *version2Catalog) load() error {
	c.state.Store(newCatalogState(nil))
	encoded, err := c.files.Read(catalogFileName)
	if err != nil {
		return err
	}
	state := new(wire.FunctionCatalog)
	if wire.Decode(encoded, state) != nil || !slices.Equal(state.Digest, newCatalogState(state.Entries).Digest) {
		return errors.New("its digest does not match")
	}
	c.setState(state)
	return nil
}

func getSequence(entry *wire.FunctionEntry) uint64 {
	return cmp.Or(entry.GetSequence(), entry.GetVersion())
}

// listEntries returns the functions, removed ones included, ascending by name.
func (c *version2Catalog) listEntries() (entries []*wire.FunctionEntry) {
	for _, entry := range c.state.Load().Entries {
		if entry.Name != reservationName {
			entry = entry.CloneVT()
			entry.Sequence = 0
			entries = append(entries, entry)
		}
	}
	return entries
}

func compareEntries(a, b *wire.FunctionEntry) int {
	return cmp.Or(
		strings.Compare(a.GetName(), b.GetName()), cmp.Compare(getSequence(a), getSequence(b)), cmp.Compare(a.GetVersion(), b.GetVersion()),
		strings.Compare(a.GetModuleDigest(), b.GetModuleDigest()), cmp.Compare(a.GetDeployedAt(), b.GetDeployedAt()),
		strings.Compare(a.GetImportPath(), b.GetImportPath()))
}

// merge adopts those of entries that are newer than the catalog's. They take effect together, once they are saved.
func (c *version2Catalog) merge(entries []*wire.FunctionEntry) (hasChanged bool, err error) {
	if len(entries) == 0 {
		return false, nil
	}
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	merged := map[string]*wire.FunctionEntry{}
	for _, entry := range c.state.Load().Entries {
		merged[entry.Name] = entry
	}
	for _, entry := range entries {
		if compareEntries(entry, merged[entry.Name]) > 0 {
			merged[entry.Name], hasChanged = entry, true
		}
	}
	if !hasChanged {
		return false, nil
	}
	encoded := wire.Encode(newCatalogState(slices.SortedFunc(maps.Values(merged), compareEntries)))
	state := new(wire.FunctionCatalog) // a copy, because entries may point into a frame
	if err := errors.Join(wire.Decode(encoded, state), c.files.Replace(catalogFileName, encoded)); err != nil {
		return false, err
	}
	c.setState(state)
	return true, nil
}
