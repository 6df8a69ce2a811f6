package archive

import (
	"context"
	"fmt"
	"io"
	"regexp"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/admin/backup"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/changefeed"
)

// Files of version 1 come from the writer of cluster version 2. It took the cuts itself, on its own clock, and those serve as
// markers. Functions were not in the feed: it listed them every 5 s, and wrote a file to functionsDirectory at its start and
// after each change. Such a file has the format of a backup file.

// pollConfirmationTime of uninterrupted cuts without a file of functions shows that the writer had found them unchanged.
const pollConfirmationTime = time.Minute

// getVersion1ConsumerName returns the name that the writer of version 1 used for the archive's present location.
func (a *Archive) getVersion1ConsumerName() string {
	return fmt.Sprintf("backup-%08x", uint32(keyspace.HashKey(a.Store.GetLocation())))
}

var version1ConsumerPattern = regexp.MustCompile(`^backup-[0-9a-f]{8}$`)

// isVersion1Consumer recognizes the consumer of that writer, which lacks wire.Consumer.IsBackup. If the archive has moved, the
// consumer still has the cursor of one of its files.
func (a *Archive) isVersion1Consumer(consumer *wire.Consumer, files []file) bool {
	return consumer.Name == a.getVersion1ConsumerName() ||
		version1ConsumerPattern.MatchString(consumer.Name) && slices.ContainsFunc(files, func(f file) bool { return f.isVersion1 && f.cursor == consumer.Cursor })
}

// omitVersion1Consumer removes that consumer from the table, if objects has the table.
func (r *Replay) omitVersion1Consumer(objects []*wire.SnapshotObject) error {
	index := slices.IndexFunc(objects, func(object *wire.SnapshotObject) bool { return object.Key == keyspace.ConsumerTableKey })
	if index < 0 {
		return nil
	}
	table, err := backup.DecodeConsumerTable(objects[index])
	if err != nil {
		return err
	}
	table.Consumers = slices.DeleteFunc(table.Consumers, func(c *wire.Consumer) bool { return r.archive.isVersion1Consumer(c, r.changes) })
	objects[index].Content = wire.Encode(&wire.Content{Value: wire.Encode(table)})
	return nil
}

// parseLastChange returns the second, on a server's clock, and the version of the last deployment or removal in a file of
// functions. Each change raised the version by 1.
func (f file) parseLastChange() (changedAt time.Time, version uint64) {
	var unixSeconds int64
	_, _ = fmt.Sscanf(f.after, "%d-%d", &unixSeconds, &version) // another name has no change
	return time.Unix(unixSeconds, 0), version
}

// readVersion1Functions replaces the deployments of the full backup by those of the Point. If the archive does not determine
// them, a time is refused. A cursor gets the last ones before it, so that the objects can always be restored.
func (r *Replay) readVersion1Functions(ctx context.Context) error {
	functionFiles, err := r.archive.listFiles(ctx, functionsDirectory, "")
	if err != nil {
		return err
	}
	changeFiles, err := r.archive.listFiles(ctx, changesDirectory, r.full.cursor)
	if err != nil {
		return err
	}
	selected, isKnown := r.selectVersion1Functions(functionFiles, changeFiles)
	if !isKnown {
		message := "the functions of that state are unknown, because the archive has files of an earlier release, and they may have changed around then"
		if r.isSelectedByTime {
			return fmt.Errorf("%s; --as-of %s restores its objects with the last functions archived before", message, r.cursor)
		}
		r.Progress.Report(fmt.Sprintf("%s; using those archived at %s, so check the restored functions", message, changefeed.FormatTime(selected.finishedAt)))
	}
	if selected == r.full {
		return nil
	}
	r.deployments = nil
	return r.archive.readFile(ctx, selected, func(content io.Reader) error {
		_, err := backup.ReadBlocks(content, func(block *wire.BackupBlock) error {
			r.addDeployment(block)
			return nil
		})
		return err
	})
}

// selectVersion1Functions returns r.full or one of functionFiles. changeFiles are those from r.full on.
func (r *Replay) selectVersion1Functions(functionFiles, changeFiles []file) (_ file, isKnown bool) {
	previous, previousVersion := r.full, uint64(0)
	for _, deployment := range r.deployments {
		previousVersion = max(previousVersion, deployment.MinVersion)
	}
	for len(functionFiles) > 0 && functionFiles[0].cursor <= r.cursor {
		_, version := functionFiles[0].parseLastChange()
		if previousVersion = max(previousVersion, version); functionFiles[0].cursor >= r.full.cursor {
			previous = functionFiles[0]
		}
		functionFiles = functionFiles[1:]
	}
	state := r.marker
	if !state.hasTimes() {
		state = r.full.cut
	}
	confirmation := followCuts(state, changeFiles, func(c cut) bool { return c.finishedAt.Sub(state.finishedAt) >= pollConfirmationTime })
	if len(functionFiles) == 0 { // at the end of an uninterrupted run, the archive is as current as its last poll
		return previous, confirmation != "" || followCuts(previous.cut, changeFiles, func(c cut) bool { return c.cursor >= r.cursor }) != ""
	}
	next := functionFiles[0]
	switch changedAt, version := next.parseLastChange(); {
	case version <= previousVersion || confirmation != "" && confirmation < next.cursor:
		return previous, true
	case changedAt.After(state.finishedAt):
		return previous, version == previousVersion+1 && state.cursor == r.cursor
	case changedAt.Add(time.Second).After(state.startedAt) || changedAt.Add(time.Second).Before(previous.startedAt): // the latter is a wrong clock
		return previous, false
	default:
		return next, true
	}
}

// followCuts returns the cursor of the first cut from start on that isEnd accepts, or "" if the writer of version 1 was interrupted before.
func followCuts(start cut, files []file, isEnd func(cut) bool) string {
	current := start
	for _, f := range files {
		if isEnd(current) {
			break
		}
		if f.isVersion1 && f.hasTimes() && f.compare(current) > 0 && f.finishedAt.Sub(current.finishedAt) <= maxMarkerAge {
			current = f.cut
		}
	}
	if !isEnd(current) {
		return ""
	}
	return current.cursor
}
