// Package rwset describes the read set and the write set of one run of a transaction's function.
package rwset

import "github.com/dalmoor-freight/qgraph/internal/base/wire"

// Access is what a run does to one key.
type Access struct {
	Key     string
	KeyHash uint64
	// Version is that of the read, if IsRead.
	Version uint64
	// Content is the new body, if IsPut.
	Content     []byte
	GroupChange *wire.GroupChange
	// Previous is the body that was read, if an index covers the key.
	Previous *wire.Body
	// Location is as in wire.Item.
	Shard, Location uint32

	IsRead, IsAbsent                bool
	IsPut, IsDelete, ClearsCounters bool
	// IsHot is set if the leader of the object has reported that its writers often conflict.
	IsHot bool
}

// HasChange reports whether a does more than read.
func (a *Access) HasChange() bool { return a.IsPut || a.IsDelete || a.GroupChange != nil }
