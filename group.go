//go:build !wasip1

package qgraph

// SetGroup moves an object to the shard of group when the transaction commits, so that transactions within the
// group need one shard. The object keeps its key, value, references, counters and version. An empty group returns
// it to automatic placement. A key with a {tag} cannot have a group. SetGroup reads nothing: Update returns
// ErrNotFound if the object is absent at commit.
func (tx *Tx) SetGroup(key, group string) error { return tx.unwrap().SetGroup(key, group) }
