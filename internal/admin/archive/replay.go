package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/admin/backup"
	"github.com/dalmoor-freight/qgraph/internal/base/index"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/changefeed"
)

const (
	// DefaultMemoryBytes bounds the changed objects that a replay holds at once.
	DefaultMemoryBytes  = 1 << 30
	effectOverheadBytes = 200
	chunkBytes          = 256 << 10
)

// effect is the sum of the changes of one object since the full backup.
type effect struct {
	isDeleted, isWritten, isMoved bool // as in wire.FeedChange
	content, placement            []byte
	deltas                        map[string]int64
}

// pass replays the keys in [start, end) whose hashes are in [firstHash, lastHash]. If their effects exceed maxBytes,
// it lowers lastHash, and leaves the other keys to later passes.
type pass struct {
	start, end          string
	firstHash, lastHash uint64
	effects             map[string]*effect
	byteCount, maxBytes int
	registry            *wire.FeedChange // the last change of the registry of indexes, or nil
	isRestoring         bool             // the last change has left the cluster partly restored
}

func (p *pass) containsKey(key string) bool {
	hash := keyspace.HashKey(key)
	return hash >= p.firstHash && hash <= p.lastHash && key >= p.start && (p.end == "" || key < p.end) && !backup.IsClusterKey(key)
}

func (e *effect) countBytes(key string) int {
	return effectOverheadBytes*(1+len(e.deltas)) + len(key) + len(e.content)
}

func (p *pass) addChange(change *wire.FeedChange) {
	if change.Key == index.RegistryKey {
		p.registry = change
	} else if change.Key == backup.RestoreStateKey && (change.IsWritten || change.IsDeleted) {
		p.isRestoring = change.IsWritten && backup.IsPartlyRestored(change.Content)
	}
	if !p.containsKey(change.Key) {
		return
	}
	e := p.effects[change.Key]
	if e == nil {
		e = &effect{}
		p.effects[strings.Clone(change.Key)] = e
	} else {
		p.byteCount -= e.countBytes(change.Key)
	}
	if change.IsDeleted {
		*e = effect{isDeleted: true}
	}
	if change.IsWritten {
		e.isWritten, e.content = true, bytes.Clone(change.Content)
	}
	if change.IsWritten || change.IsMoved {
		e.isMoved, e.placement = true, bytes.Clone(change.Placement)
	}
	for _, add := range change.Adds {
		if e.deltas == nil {
			e.deltas = map[string]int64{}
		}
		e.deltas[strings.Clone(add.Counter)] += add.Delta
	}
	for p.byteCount += e.countBytes(change.Key); p.byteCount > p.maxBytes && len(p.effects) > 1 && p.lastHash > p.firstHash; {
		p.dropUpperHalf()
	}
}

func (p *pass) dropUpperHalf() {
	p.lastHash = p.firstHash + (p.lastHash-p.firstHash)/2
	for key, e := range p.effects {
		if !p.containsKey(key) {
			p.byteCount -= e.countBytes(key)
			delete(p.effects, key)
		}
	}
}

// applyEffect returns what e leaves of the object with key, which was stored in the full backup. Either may be nil.
func applyEffect(key string, stored *wire.SnapshotObject, e *effect) (*wire.SnapshotObject, error) {
	switch {
	case e == nil:
		return stored, nil
	case e.isDeleted && !e.isWritten:
		return nil, nil //nolint:nilnil // the object is absent
	case stored == nil && !e.isWritten:
		return nil, fmt.Errorf("the archive is inconsistent: it changes %q, which it has not created", key)
	case stored == nil || e.isDeleted:
		stored = &wire.SnapshotObject{Key: key}
	}
	if e.isWritten {
		stored.Content = e.content
	}
	if len(e.deltas) > 0 {
		for _, counter := range stored.Counters {
			e.deltas[counter.Name] += counter.Value
		}
		stored.Counters = nil
		for _, name := range slices.Sorted(maps.Keys(e.deltas)) {
			if e.deltas[name] != 0 {
				stored.Counters = append(stored.Counters, &wire.SnapshotCounter{Name: name, Value: e.deltas[name]})
			}
		}
	}
	if !e.isMoved {
		return stored, nil
	}
	if stored.Placement = nil; len(e.placement) == 0 {
		return stored, nil
	}
	stored.Placement = new(wire.Placement)
	return stored, wire.Decode(e.placement, stored.Placement)
}

// Replay reads the objects of a Point. Equal Replays give the objects in the same order.
type Replay struct {
	*Point
	MemoryBytes int
	Progress    backup.Progress
	// AllowsEarlierFunctions accepts the functions from before an interruption, if those of the Point are unknown.
	AllowsEarlierFunctions bool

	// ReadObjects sets these.
	summary     *wire.BackupSummary
	deployments []*wire.FunctionDeployment
}

// ReadObjects passes the objects with keys in [start, end) to visit, in chunks. An empty end is no upper bound.
func (r *Replay) ReadObjects(ctx context.Context, start, end string, visit func([]*wire.SnapshotObject) error) error {
	if err := r.selectIntactFull(ctx, r.Progress); err != nil {
		return err
	}
	for firstHash := uint64(0); ; {
		p := &pass{start: start, end: end, firstHash: firstHash, lastHash: math.MaxUint64, effects: map[string]*effect{}, maxBytes: r.MemoryBytes}
		if err := r.collectEffects(ctx, p); err != nil {
			return err
		} else if p.isRestoring {
			return fmt.Errorf("at %s the archived cluster had an unfinished restore, and only a part of its objects; choose a time after that restore",
				changefeed.FormatTime(r.GetTime()))
		}
		if firstHash == 0 { // after collectEffects, whose error about the clocks is more specific
			if err := r.checkClockLag(ctx, r.Progress); err != nil {
				return err
			}
		}
		if err := r.emitObjects(ctx, p, visit); err != nil || p.lastHash == math.MaxUint64 {
			return err
		}
		firstHash = p.lastHash + 1
	}
}

func (r *Replay) collectEffects(ctx context.Context, p *pass) error {
	r.Progress.Start("reading files of changes", int64(len(r.changes)))
	position, errEnded := r.full.cursor, errors.New("the transaction follows the point")
	err := r.archive.visitChanges(ctx, r.changes, func(transactions []*wire.FeedTransaction) error {
		for _, t := range transactions {
			switch wallTime := time.UnixMicro(t.WallTimeUs); {
			case !r.ContainsTransaction(t.Cursor, wallTime):
				return errEnded
			case t.Cursor > r.endCursor:
				return cmp.Or(r.checkClocks(wallTime), errEnded)
			case t.Cursor <= position:
				continue
			}
			position = t.Cursor
			for _, change := range t.Changes {
				p.addChange(change)
			}
		}
		r.Progress.Advance(1)
		return nil
	})
	if errors.Is(err, errEnded) {
		return nil
	}
	return err
}

// emitObjects passes the objects of the full backup with their effects to visit, and then those created since.
func (r *Replay) emitObjects(ctx context.Context, p *pass, visit func([]*wire.SnapshotObject) error) error {
	var chunk []*wire.SnapshotObject
	byteCount := 0
	emitObject := func(key string, stored *wire.SnapshotObject) error {
		object, err := applyEffect(key, stored, p.effects[key])
		if delete(p.effects, key); err != nil || object == nil {
			return err
		}
		if chunk, byteCount = append(chunk, object), byteCount+object.SizeVT(); byteCount >= chunkBytes {
			err = visit(chunk)
			chunk, byteCount = nil, 0
		}
		return err
	}
	err := r.readFull(ctx, func(stored *wire.SnapshotObject) error {
		if !p.containsKey(stored.Key) {
			return nil
		}
		if p.start != "" { // a rare match would keep its whole block alive
			stored = stored.CloneVT()
			stored.Key = strings.Clone(stored.Key)
		}
		return emitObject(stored.Key, stored)
	})
	for _, key := range slices.Sorted(maps.Keys(p.effects)) {
		if err == nil {
			err = emitObject(key, nil)
		}
	}
	if err == nil && len(chunk) > 0 {
		err = visit(chunk)
	}
	if err == nil && p.registry != nil {
		var registry index.Registry
		registry, _, err = backup.FindIndexRegistry([]*wire.SnapshotObject{{Key: p.registry.Key, Content: p.registry.Content}})
		r.summary.Indexes = registry.ListDeclared()
	}
	return err
}

func (r *Replay) readFull(ctx context.Context, visit func(*wire.SnapshotObject) error) error {
	r.Progress.Start("reading objects of the full backup", -1)
	r.deployments = nil
	return r.archive.readFile(ctx, r.full, func(content io.Reader) (err error) {
		r.summary, err = backup.ReadBlocks(content, func(block *wire.BackupBlock) error {
			r.Progress.Advance(len(block.Objects))
			r.addDeployment(block)
			for _, object := range block.Objects {
				if err := visit(object); err != nil {
					return err
				}
			}
			return nil
		})
		return err
	})
}

func (r *Replay) addDeployment(block *wire.BackupBlock) {
	if block.Deployment != nil {
		r.deployments = append(r.deployments, block.Deployment)
	}
}

// readFunctions replaces the deployments of the full backup, if the archive has later ones.
func (r *Replay) readFunctions(ctx context.Context) error {
	allFiles, err := r.archive.listFiles(ctx, functionsDirectory, "")
	if err != nil {
		return err
	}
	files := slices.DeleteFunc(slices.Clone(allFiles), func(f file) bool { return f.cursor < r.full.cursor })
	previousChange, changeLimit := "", r.findFunctionChangeLimit(allFiles)
	if err := r.checkFunctionsKnown(allFiles, changeLimit); err != nil {
		return err
	}
	files = slices.DeleteFunc(files, func(f file) bool {
		// A writer that resumes after an interruption archives the changes before it too. Each later start repeats that file.
		isArchivedLate := f.after != previousChange && f.hasLastChangeBefore(changeLimit)
		previousChange = f.after
		isLater := r.precedesFile(f) && !isArchivedLate
		if r.extendedTo.IsZero() && r.precedesFile(f) { // no clock was checked, so only the first later file may apply
			changeLimit = time.Time{}
		}
		return isLater || f.compare(cut{cursor: r.full.cursor, finishedAt: r.full.startedAt}) < 0
	})
	if len(files) == 0 {
		return nil
	}
	r.deployments = nil
	return r.archive.readFile(ctx, files[len(files)-1], func(content io.Reader) error {
		_, err := backup.ReadBlocks(content, func(block *wire.BackupBlock) error {
			r.addDeployment(block)
			return nil
		})
		return err
	})
}

// Export is backup.Export for the objects of the Point.
func (r *Replay) Export(ctx context.Context, options backup.ExportOptions, destination backup.Destination) (objectCount int, err error) {
	return backup.ExportFrom(ctx, options, destination, r.Progress, func(start, end string, visit func([]*wire.SnapshotObject) error) error {
		return r.ReadObjects(ctx, start, end, visit)
	})
}

// WriteBackup writes the backup file that the cluster would have given at the Point.
func (r *Replay) WriteBackup(ctx context.Context, output io.Writer) error {
	file := backup.NewFileWriter(output)
	err := r.ReadObjects(ctx, "", "", func(objects []*wire.SnapshotObject) error {
		return file.WriteBlock(&wire.BackupBlock{Objects: objects})
	})
	if err == nil {
		err = r.readFunctions(ctx)
	}
	if err == nil {
		err = file.WriteDeployments(r.deployments)
	}
	if err != nil {
		return err
	}
	// An interrupted restore continues only with the same objects in the same order.
	r.summary.Snapshot = keyspace.HashKey(fmt.Sprint(r.summary.Snapshot, r.cursor, r.getServerTimeLimit().UnixMicro(), r.MemoryBytes))
	r.summary.StateId = keyspace.HashKey(fmt.Sprint(r.cursor, r.getServerTimeLimit().UnixMicro()))
	r.summary.StartedAt, r.summary.AsOfUs = r.GetTime().Unix(), r.GetTime().UnixMicro()
	return file.WriteSummary(r.summary)
}

// WriteTemporaryBackup is WriteBackup to a file without a name, so that no decrypted copy can stay behind. The caller
// reads it from its start, and closes it.
func (r *Replay) WriteTemporaryBackup(ctx context.Context) (*os.File, error) {
	file, err := os.CreateTemp("", "qgraph-restore-")
	if err != nil {
		return nil, err
	}
	if err = os.Remove(file.Name()); err == nil {
		err = r.WriteBackup(ctx, file)
	}
	if err == nil {
		_, err = file.Seek(0, io.SeekStart)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
