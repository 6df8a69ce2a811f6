package backup

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"sync"
	"unicode/utf8"

	"github.com/dalmoor-freight/qgraph/internal/session"
	"github.com/dalmoor-freight/qgraph/internal/txn"
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

// exportedObject is one line of an export.
type exportedObject struct {
	Key         string           `json:"key"`
	Value       *string          `json:"value,omitempty"`
	ValueBase64 []byte           `json:"value_base64,omitempty"`
	Refs        []exportedRef    `json:"refs,omitempty"`
	Counters    map[string]int64 `json:"counters,omitempty"`
}

type exportedRef struct {
	Label string `json:"label"`
	Key   string `json:"key"`
}

// Export writes the objects of a snapshot whose keys start with prefix as JSON Lines, in no particular
// order. It needs a read right that covers prefix.
func Export(ctx context.Context, connected *session.Session, prefix string, destination Destination, progress Progress) (objectCount int, err error) {
	start, end := firstApplicationKey, ""
	if prefix != "" {
		if err := txn.CheckKey(prefix, false); err != nil {
			return 0, fmt.Errorf("prefix: %w", err)
		}
		start, end = prefix, txn.FindPrefixEnd(prefix)
	}
	err = destination.writeWithRestarts(ctx, progress, func(output io.Writer) error {
		var mutex sync.Mutex
		objectCount = 0
		_, err := readSnapshot(ctx, connected, start, end, progress, func(objects []*wire.SnapshotObject) error {
			lines, err := encodeLines(objects)
			if err != nil {
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			objectCount += len(objects)
			_, err = output.Write(lines)
			return err
		})
		return err
	})
	return objectCount, err
}

func encodeLines(objects []*wire.SnapshotObject) ([]byte, error) {
	var lines bytes.Buffer
	encoder := json.NewEncoder(&lines)
	encoder.SetEscapeHTML(false)
	for _, object := range objects {
		decoded, err := decodeObject(object)
		if err != nil {
			return nil, err
		}
		line := exportedObject{Key: object.Key, ValueBase64: decoded.Value}
		if utf8.Valid(decoded.Value) {
			line.Value, line.ValueBase64 = new(string(decoded.Value)), nil
		}
		for _, ref := range decoded.Refs {
			line.Refs = append(line.Refs, exportedRef(ref))
		}
		if len(object.Counters) > 0 {
			line.Counters = map[string]int64{}
		}
		for _, counter := range object.Counters {
			line.Counters[counter.Name] = counter.Value
		}
		if err := encoder.Encode(&line); err != nil {
			return nil, err
		}
	}
	return lines.Bytes(), nil
}

// decodeObject returns a copy of object's body.
func decodeObject(object *wire.SnapshotObject) (txn.Object, error) {
	return txn.DecodeItem(&wire.Item{Key: object.Key, Content: object.Content})
}
