package verify

import (
	"context"
	"math"
	"sync"

	"github.com/dalmoor-freight/qgraph/internal/admin/backup"
	"github.com/dalmoor-freight/qgraph/internal/base/schema"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/session"
)

// CheckSchema passes each violation of source in a snapshot to report, one at a time. The findings have only the counts.
func CheckSchema(
	ctx context.Context, connected *session.Session, source *wire.Schema, report func(*wire.SchemaViolation) error,
) (*wire.SchemaFindings, error) {
	if _, err := schema.Compile(source.Document); err != nil {
		return nil, err
	}
	var mutex sync.Mutex
	set, findings := schema.CompileSet(source), new(wire.SchemaFindings)
	err := backup.ReadPrefix(ctx, connected, source.Prefix, func(_ int, objects []*wire.SnapshotObject) error {
		var violations []*wire.SchemaViolation
		for _, object := range objects {
			if _, violation, _ := set.CheckValue(object.Key, wire.FindValue(object.Content), new(math.MaxInt)); violation != nil { // the budget leaves no error
				violations = append(violations, violation)
			}
		}
		mutex.Lock()
		defer mutex.Unlock()
		findings.ObjectCount, findings.ViolationCount = findings.ObjectCount+uint64(len(objects)), findings.ViolationCount+uint64(len(violations))
		for _, violation := range violations {
			if err := report(violation); err != nil {
				return err
			}
		}
		return nil
	})
	return findings, err
}
