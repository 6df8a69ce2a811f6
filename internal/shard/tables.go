package shard

import (
	"github.com/dalmoor-freight/qgraph/internal/hashtable"
	"github.com/dalmoor-freight/qgraph/internal/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

// attemptTable maps attempts to values. An attempt's nonce is its hash.
type attemptTable[V any] struct {
	hashtable.Table[wire.AttemptID, V]
}

func (t *attemptTable[V]) get(id wire.AttemptID) V { return t.Get(id.Nonce, id) }

func (t *attemptTable[V]) set(id wire.AttemptID, value V) { t.Set(id.Nonce, id, value) }

func (t *attemptTable[V]) delete(id wire.AttemptID) { t.Delete(id.Nonce, id) }

// keyTable maps the keys of objects to values, by keyspace.HashKey.
type keyTable[V any] struct{ hashtable.Table[string, V] }

func (t *keyTable[V]) get(key string) (value V) {
	if t.Len() == 0 {
		return value
	}
	return t.Get(keyspace.HashKey(key), key)
}
