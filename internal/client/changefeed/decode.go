package changefeed

import (
	"strings"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// DecodeObject returns the object that change has written, or nil.
func DecodeObject(change *wire.FeedChange) (*txn.Object, error) {
	if !change.IsWritten {
		return nil, nil //nolint:nilnil // a change need not write
	}
	object, err := txn.DecodeItem(&wire.Item{Key: change.Key, Content: change.Content, Version: change.Version})
	return &object, err
}

// DecodePrevious returns the object that change has deleted or replaced, which may be absent, or nil if that is not retained.
func DecodePrevious(change *wire.FeedChange) (*txn.Object, error) {
	if change.Previous == nil {
		return nil, nil //nolint:nilnil // the retention need not keep it
	}
	object, err := txn.DecodeItem(&wire.Item{Key: change.Key, Content: change.Previous.Content, Absent: !change.Previous.Exists})
	return &object, err
}

// DecodeAdds returns the deltas of change by counter, or nil.
func DecodeAdds(change *wire.FeedChange) map[string]int64 {
	if len(change.Adds) == 0 {
		return nil
	}
	deltas := make(map[string]int64, len(change.Adds))
	for _, add := range change.Adds {
		deltas[strings.Clone(add.Counter)] = add.Delta
	}
	return deltas
}

// FormatTime returns the time of a transaction in RFC 3339, with a fixed length.
func FormatTime(t time.Time) string { return t.UTC().Format("2006-01-02T15:04:05.000000Z07:00") }
