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

// catalog is one server's list of functions. Copies can be merged in any order. It is safe for concurrent use.
type catalog struct {
	files      Files
	writeMutex sync.Mutex
	state      atomic.Pointer[wire.FunctionCatalog] // immutable
	// generation is the sum of the functions' sequences. So a catalog with a higher one has an entry that this one lacks.
	generation atomic.Uint64
}

func (c *catalog) setState(state *wire.FunctionCatalog) {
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
func (c *catalog) load() error {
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

// findModuleDigest returns "" unless a function with name is deployed.
func (c *catalog) findModuleDigest(name string) string { return c.findEntry(name).GetModuleDigest() }

// findEntry returns nil if the catalog has never had name.
func (c *catalog) findEntry(name string) *wire.FunctionEntry {
	entries := c.state.Load().Entries
	index, found := slices.BinarySearchFunc(entries, name, func(entry *wire.FunctionEntry, name string) int {
		return strings.Compare(entry.Name, name)
	})
	if !found {
		return nil
	}
	return entries[index]
}

// collectModuleDigests returns the set of modules that deployed functions use, apart from excludedNames.
func (c *catalog) collectModuleDigests(excludedNames ...string) map[string]bool {
	digests := map[string]bool{}
	for _, entry := range c.state.Load().Entries {
		if entry.ModuleDigest != "" && !slices.Contains(excludedNames, entry.Name) {
			digests[entry.ModuleDigest] = true
		}
	}
	return digests
}

func (c *catalog) getHighestVersion() (version uint64) {
	for _, entry := range c.state.Load().Entries {
		version = max(version, entry.Version)
	}
	return version
}

func getSequence(entry *wire.FunctionEntry) uint64 {
	return cmp.Or(entry.GetSequence(), entry.GetVersion())
}

func (c *catalog) getHighestSequence() (sequence uint64) {
	for _, entry := range c.state.Load().Entries {
		sequence = max(sequence, getSequence(entry))
	}
	return sequence
}

func compareEntries(a, b *wire.FunctionEntry) int {
	return cmp.Or(
		strings.Compare(a.GetName(), b.GetName()), cmp.Compare(getSequence(a), getSequence(b)), cmp.Compare(a.GetVersion(), b.GetVersion()),
		strings.Compare(a.GetModuleDigest(), b.GetModuleDigest()), cmp.Compare(a.GetDeployedAt(), b.GetDeployedAt()),
		strings.Compare(a.GetImportPath(), b.GetImportPath()))
}

// merge adopts those of entries that are newer than the catalog's. They take effect together, once they are saved.
func (c *catalog) merge(entries []*wire.FunctionEntry) (hasChanged bool, err error) {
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
