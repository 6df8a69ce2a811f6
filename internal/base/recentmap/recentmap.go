// Package recentmap implements a bounded map that evicts its least recently used entries in bulk.
package recentmap

import "github.com/dalmoor-freight/qgraph/internal/base/hashtable"

// Map keeps at least the Capacity most recently used entries, and at most twice as many. With an empty K, 31 bits
// of the hash identify a key. It allocates nothing until it is used, and is not safe for concurrent use.
type Map[K comparable, V any] struct {
	Capacity int
	// When recent has Capacity entries, it replaces older.
	recent, older hashtable.Table[K, V]
}

// Len returns the number of stored entries, in which a key may count twice.
func (m *Map[K, V]) Len() int { return m.recent.Len() + m.older.Len() }

// Prefetch loads the memory that Get needs for a recently used key.
func (m *Map[K, V]) Prefetch(keyHash uint64) { m.recent.Prefetch(keyHash) }

// Get returns the value of a key, and marks it as recently used.
func (m *Map[K, V]) Get(keyHash uint64, key K) (value V, found bool) {
	if stored := m.recent.Find(keyHash, key); stored != nil {
		return *stored, true
	}
	stored := m.older.Find(keyHash, key)
	if stored != nil {
		value = *stored
		m.Set(keyHash, key, value)
	}
	return value, stored != nil
}

// Set adds or replaces the value of a key.
func (m *Map[K, V]) Set(keyHash uint64, key K, value V) {
	if m.recent.Len() >= m.Capacity {
		m.older, m.recent = m.recent, hashtable.Table[K, V]{}
	}
	m.recent.Set(keyHash, key, value)
}

// Delete removes a key.
func (m *Map[K, V]) Delete(keyHash uint64, key K) {
	m.recent.Delete(keyHash, key)
	m.older.Delete(keyHash, key)
}
