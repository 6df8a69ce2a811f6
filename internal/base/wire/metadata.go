package wire

import (
	"iter"
	"maps"
	"slices"
	"strings"
)

// MetadataKind is the type of an entity of Metadata. It has no "/".
type MetadataKind string

const (
	// RoleKind has an encoded Role under each role's name.
	RoleKind MetadataKind = "role"
	// RevocationKind has an empty value under each revoked credential name.
	RevocationKind MetadataKind = "revocation"
)

func (k MetadataKind) buildKey(name string) string { return string(k) + "/" + name }

// Get returns the value of an entity, which the caller must not modify.
func (m *Metadata) Get(kind MetadataKind, name string) (value []byte, found bool) {
	value, found = m.GetEntities()[kind.buildKey(name)]
	return value, found
}

// List returns the names and values of the entities of kind, ascending by name.
func (m *Metadata) List(kind MetadataKind) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		for _, key := range slices.Sorted(maps.Keys(m.GetEntities())) {
			name, hasKind := strings.CutPrefix(key, kind.buildKey(""))
			if hasKind && !yield(name, m.Entities[key]) {
				return
			}
		}
	}
}

// Put creates or replaces an entity. m must not be shared.
func (m *Metadata) Put(kind MetadataKind, name string, value []byte) {
	if m.Entities == nil {
		m.Entities = map[string][]byte{}
	}
	m.Entities[kind.buildKey(name)] = value
}

// Delete removes an entity, if it exists. m must not be shared.
func (m *Metadata) Delete(kind MetadataKind, name string) { delete(m.Entities, kind.buildKey(name)) }
