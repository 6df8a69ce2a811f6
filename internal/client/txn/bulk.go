package txn

import (
	"cmp"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// CheckObject returns the error that Put, or Add to one of counters, would return for its arguments.
func CheckObject(key string, value []byte, refs []Ref, counters []string) error {
	err := cmp.Or(CheckKey(key, false), checkObjectSize(key, getContentSize(value, refs)), checkCounterCount(key, len(counters)))
	for _, ref := range refs {
		err = cmp.Or(err, checkRef(ref, false))
	}
	for _, counter := range counters {
		err = cmp.Or(err, checkCounterName(counter))
	}
	return err
}

// EncodeContent returns the wire.Content of an object.
func EncodeContent(value []byte, refs []Ref) []byte { return encodeContent(value, refs) }

// PutEncoded is Put with an encoded wire.Content, which it does not copy and only the server checks.
func (t *Tx) PutEncoded(key string, content []byte) error {
	return t.modify(key, func(c change) (change, error) { return c.withEncodedContent(content), nil })
}

// SendCommitToLeader sends the run's commit to the leader of shard, so that a load does not pass through one session server.
func SendCommitToLeader(t *Tx, shard uint32) { t.bulkLocation = t.encodeHint(shard) }

// ExpectLocation is a hint that the object with key, which the run has written, is on shard.
func ExpectLocation(t *Tx, key string, shard uint32) {
	t.entries[t.findOrAddEntry(key)].location = t.encodeHint(shard)
}

// encodeHint returns the unknown location for a shard that the cluster lacks: the caller may have chosen it before a promotion.
func (t *Tx) encodeHint(shard uint32) uint32 {
	if shard >= t.sessionServer.ShardCount {
		return 0
	}
	return wire.EncodeLocation(shard)
}
