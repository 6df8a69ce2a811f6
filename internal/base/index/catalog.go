package index

import (
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// Catalog is a compiled wire.IndexCatalog. It is immutable, and nil is the empty catalog of version 0.
type Catalog struct {
	source  *wire.IndexCatalog
	indexes []*Index
	// indexedPrefixes has those of the indexes. prefixes also has those of the schemas, whose check needs the bodies that a batch overwrites.
	indexedPrefixes, prefixes *wire.IndexedPrefixes

	hasValuePartitions bool
}

// CompileCatalog copies source.
func CompileCatalog(source *wire.IndexCatalog) (*Catalog, error) {
	c := &Catalog{source: new(wire.IndexCatalog), prefixes: &wire.IndexedPrefixes{CatalogVersion: source.GetVersion()}}
	wire.MustDecode(wire.Encode(source), c.source) // CloneVT would share the strings
	for _, listed := range c.source.Indexes {
		x, err := Compile(listed)
		if err != nil {
			return nil, err
		}
		c.indexes, c.prefixes.Prefixes = append(c.indexes, x), append(c.prefixes.Prefixes, x.Definition.Prefix)
		c.hasValuePartitions = c.hasValuePartitions || x.IsPartitionedByValue()
		if x.IsConstraint() {
			c.prefixes.ConstrainedPrefixes = append(c.prefixes.ConstrainedPrefixes, x.Definition.Prefix)
		}
	}
	c.indexedPrefixes = c.prefixes.CloneVT()
	for _, schema := range c.source.Schemas {
		c.prefixes.Prefixes, c.prefixes.ConstrainedPrefixes = append(c.prefixes.Prefixes, schema.Prefix), append(c.prefixes.ConstrainedPrefixes, schema.Prefix)
	}
	return c, nil
}

// MustCompileCatalog is CompileCatalog for a catalog that a server has published.
func MustCompileCatalog(source *wire.IndexCatalog) *Catalog {
	if source == nil {
		return nil
	}
	catalog, err := CompileCatalog(source)
	if err != nil {
		panic("a published catalog is invalid: " + err.Error())
	}
	return catalog
}

// GetSource returns the catalog as a message, which the caller must not change.
func (c *Catalog) GetSource() *wire.IndexCatalog {
	if c == nil {
		return nil
	}
	return c.source
}

// GetVersion returns the catalog's version.
func (c *Catalog) GetVersion() uint64 { return c.GetSource().GetVersion() }

// GetPrefixes returns what clients know of the catalog. The caller must not change the result.
func (c *Catalog) GetPrefixes() *wire.IndexedPrefixes {
	if c == nil {
		return new(wire.IndexedPrefixes)
	}
	return c.prefixes
}

// ListIndexes returns the indexes in every state. The caller must not change the result.
func (c *Catalog) ListIndexes() []*Index {
	if c == nil {
		return nil
	}
	return c.indexes
}

func (c *Catalog) findIndex(isMatch func(*Index) bool) *Index {
	if position := slices.IndexFunc(c.ListIndexes(), isMatch); position >= 0 {
		return c.indexes[position]
	}
	return nil
}

// FindByName returns nil if no index has name.
func (c *Catalog) FindByName(name string) *Index {
	return c.findIndex(func(x *Index) bool { return x.Definition.Name == name })
}

// FindByEntryKey returns the index that key, which starts with a partition's prefix, belongs to, or nil.
func (c *Catalog) FindByEntryKey(key string) *Index {
	id, _, ok := ParseEntryKey(key)
	return c.findIndex(func(x *Index) bool { return ok && x.ID == id })
}

// CoversKey reports whether the object with key may have entries in any index.
func (c *Catalog) CoversKey(key string) bool {
	return c != nil && c.indexedPrefixes.CoversKey(key)
}

// DeriveChanges returns the effect on all indexes of replacing previous by next. It fails with ErrUnfitValue, or
// if next is past MaxEntryBytesPerObject, or adds an entry and fails CheckDeletable.
func (c *Catalog) DeriveChanges(key string, previous, next wire.Body) (changes Changes, err error) {
	before, after := newDocument(previous), newDocument(next)
	for _, x := range c.ListIndexes() {
		if err == nil && x.CoversKey(key) {
			err = x.addChanges(&changes, key, before, after)
		}
	}
	if err == nil && len(changes.Added) > 0 {
		err = c.CheckDeletable(key, next.Content)
	}
	return changes, err
}

// CountChanges returns the number of entries that DeriveChanges would return, without building them. It stops at the index
// that exceeds maxCount, or fails.
func (c *Catalog) CountChanges(key string, previous, next wire.Body, maxCount int) (count int) {
	previousDocument, nextDocument := newDocument(previous), newDocument(next)
	for _, x := range c.ListIndexes() {
		if !x.CoversKey(key) {
			continue
		}
		before, after, err := x.projectChange(key, previousDocument, nextDocument)
		before.visitMissingTargets(&after, func(string) { count++ })
		after.visitMissingTargets(&before, func(string) { count++ })
		if err != nil || count > maxCount {
			break
		}
	}
	return count
}

// newDocument returns nil for an absent object.
func newDocument(body wire.Body) *document {
	if !body.Exists {
		return nil
	}
	return &document{content: body.Content}
}
