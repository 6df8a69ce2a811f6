package backup

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"sync"
	"unicode/utf8"

	"github.com/dalmoor-freight/qgraph/internal/base/cmdline"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/session"
	"github.com/dalmoor-freight/qgraph/internal/client/snapshot"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// exportedObject is one line of an export.
type exportedObject struct {
	Key         string           `json:"key"`
	Value       *string          `json:"value,omitempty"`
	ValueBase64 []byte           `json:"value_base64,omitempty"`
	Refs        []exportedRef    `json:"refs,omitempty"`
	Counters    map[string]int64 `json:"counters"` // also if empty: without it an import keeps the existing counters
}

type exportedRef struct {
	Label string `json:"label"`
	Key   string `json:"key"`
}

// ExportFormat is JSONLines, CSV or RawCSV.
type ExportFormat struct {
	header      string
	writeObject func(*bytes.Buffer, *exportedObject) error
}

// JSONLines has one JSON object per line.
var JSONLines = ExportFormat{writeObject: func(output *bytes.Buffer, object *exportedObject) error {
	encoder := json.NewEncoder(output)
	encoder.SetEscapeHTML(false)
	return encoder.Encode(object)
}}

const maxDamageRestarts = 2

// ExportOptions selects what Export writes.
type ExportOptions struct {
	Prefix string // of the keys; a read right must cover it
	Format ExportFormat
	// SkipsUnavailableShards is snapshot.Config.SkipsUnavailableShards.
	SkipsUnavailableShards bool
	// CursorPath, unless it is empty, is a file that gets the cursor once the export is complete.
	CursorPath string
}

// Export writes the objects of a snapshot, in no particular order. Unless it skips shards, it reports the snapshot's cursor.
func Export(ctx context.Context, connected *session.Session, options ExportOptions, destination Destination, progress Progress) (objectCount int, err error) {
	damageCount, cursor := 0, ""
	objectCount, err = ExportFrom(ctx, options, destination, progress, func(start, end string, visit func([]*wire.SnapshotObject) error) error {
		config := snapshot.Config{Runtime: connected, Start: start, End: end, SkipsUnavailableShards: options.SkipsUnavailableShards}
		return withSnapshot(ctx, config, func(taken *snapshot.Snapshot) error {
			cursor = taken.FormatCursor()
			if skipped := taken.ListSkippedShards(); len(skipped) == taken.CountShards() {
				return fmt.Errorf("none of the %d shards has a leader; see %s", len(skipped), cmdline.FormatInline("status"))
			} else if len(skipped) > 0 {
				progress.Report(fmt.Sprintf("the export is incomplete: it lacks the objects of %d of %d shards, which have no leader: %v",
					len(skipped), taken.CountShards(), skipped))
			}
			err := readCapturedShards(ctx, taken, progress, func(_ int, objects []*wire.SnapshotObject) error { return visit(objects) })
			if damaged := taken.ListDamagedShards(); err == nil && len(damaged) > 0 {
				// The export may be the first to find the damage, and an intact replica then takes the shard over.
				if damageCount++; destination.Path != "" && damageCount <= maxDamageRestarts {
					return fmt.Errorf("%w: the leaders of the shards %v have damaged data", snapshot.ErrInterrupted, damaged)
				}
				progress.Report(fmt.Sprintf("the export is incomplete: it lacks some or all objects of %d of %d shards, whose leaders have damaged data: %v; "+
					"if "+cmdline.FormatInline("status")+" shows an intact replica, another export gets the rest",
					len(damaged), taken.CountShards(), damaged))
			}
			return err
		})
	})
	if err == nil && !options.SkipsUnavailableShards {
		err = options.ReportCursor(progress, cursor)
	}
	return objectCount, err
}

// ReportCursor follows an export that has exactly the transactions through cursor.
func (o ExportOptions) ReportCursor(progress Progress, cursor string) error {
	if progress.Report("the export has the transactions through the cursor " + cursor); o.CursorPath == "" {
		return nil
	}
	return writeAtomically(o.CursorPath, func(output io.Writer) error {
		_, err := fmt.Fprintln(output, cursor)
		return err
	})
}

// ObjectSource passes the objects with keys in [start, end) to visit, possibly concurrently. An empty end is no upper bound.
type ObjectSource func(start, end string, visit func([]*wire.SnapshotObject) error) error

// ExportFrom is Export for the objects of source.
func ExportFrom(ctx context.Context, options ExportOptions, destination Destination, progress Progress, source ObjectSource) (objectCount int, err error) {
	prefix, format := options.Prefix, options.Format
	start, end := keyspace.FirstApplicationKey, ""
	if prefix != "" {
		if err := txn.CheckKey(prefix, false); err != nil {
			return 0, fmt.Errorf("prefix: %w", err)
		}
		start, end = prefix, keyspace.FindPrefixEnd(prefix)
	}
	err = destination.writeWithRestarts(ctx, progress, func(output io.Writer) error {
		var mutex sync.Mutex
		objectCount = 0
		// The header stays in the buffer until objects follow it, so that it does not prevent a restart.
		buffered := bufio.NewWriter(output)
		_, _ = buffered.WriteString(format.header) // Flush returns the error
		err := source(start, end, func(objects []*wire.SnapshotObject) error {
			lines, err := format.encodeObjects(objects)
			if err != nil {
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			objectCount += len(objects)
			_, err = buffered.Write(lines)
			return err
		})
		if err != nil {
			return err
		}
		return buffered.Flush()
	})
	return objectCount, err
}

func (f ExportFormat) encodeObjects(objects []*wire.SnapshotObject) ([]byte, error) {
	var lines bytes.Buffer
	for _, object := range objects {
		decoded, err := decodeObject(object)
		if err != nil {
			return nil, err
		}
		line := exportedObject{Key: object.Key, ValueBase64: decoded.Value, Counters: map[string]int64{}}
		if utf8.Valid(decoded.Value) {
			line.Value, line.ValueBase64 = new(string(decoded.Value)), nil
		}
		for _, ref := range decoded.Refs {
			line.Refs = append(line.Refs, exportedRef(ref))
		}
		for _, counter := range object.Counters {
			line.Counters[counter.Name] = counter.Value
		}
		if err := f.writeObject(&lines, &line); err != nil {
			return nil, err
		}
	}
	return lines.Bytes(), nil
}

// decodeObject returns a copy of object's body.
func decodeObject(object *wire.SnapshotObject) (txn.Object, error) {
	return txn.DecodeItem(&wire.Item{Key: object.Key, Content: object.Content})
}
