package participant

import (
	"github.com/dalmoor-freight/qgraph/internal/base/hashtable"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// attemptTable maps attempts to values. An attempt's nonce is its hash.
type attemptTable[V any] struct {
	hashtable.Table[wire.AttemptID, V]
}

func (t *attemptTable[V]) get(id wire.AttemptID) V { return t.Get(id.Nonce, id) }

func (t *attemptTable[V]) set(id wire.AttemptID, value V) { t.Set(id.Nonce, id, value) }

func (t *attemptTable[V]) delete(id wire.AttemptID) { t.Delete(id.Nonce, id) }
