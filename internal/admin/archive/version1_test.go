package archive

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/admin/backup"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// functionChange is a file of functions with one deployment.
type functionChange struct {
	version                        uint64
	deployedSecond, archivedSecond int
}

func (h *history) putFunctions(change functionChange, deployments ...*wire.FunctionDeployment) {
	f := file{directory: functionsDirectory, cut: getCut(change.archivedSecond), isVersion1: true}
	f.after = fmt.Sprintf("%d-%d", getTime(change.deployedSecond).Unix(), change.version)
	requireNoError(h.t, h.putBuffered(h.t.Context(), f, func(output io.Writer) error {
		functions := backup.NewFileWriter(output)
		requireNoError(h.t, functions.WriteDeployments(deployments))
		return functions.WriteSummary(&wire.BackupSummary{})
	}))
}

// newVersion1History returns an archive with a full backup of second 0, and version 1 of the functions from second 5.
func newVersion1History(t *testing.T, changes ...functionChange) *history {
	h := newHistory(t)
	h.isVersion1 = true
	h.putFull(0)
	for _, change := range append(changes, functionChange{1, 2, 5}) {
		h.putFunctions(change, &wire.FunctionDeployment{MinVersion: change.version})
	}
	return h
}

type recordedProgress struct {
	backup.SilentProgress
	messages []string
}

func (p *recordedProgress) Report(message string) { p.messages = append(p.messages, message) }

const refused = -1

// readFunctionVersion returns 0 for no functions.
func (h *history) readFunctionVersion(asOf Selector, progress backup.Progress) int {
	h.t.Helper()
	point, err := h.FindPoint(h.t.Context(), asOf)
	replay := &Replay{Point: point, MemoryBytes: DefaultMemoryBytes, Progress: progress}
	if err == nil {
		err = replay.WriteBackup(h.t.Context(), io.Discard)
	}
	if err != nil && strings.Contains(err.Error(), "--as-of") {
		return refused
	}
	if requireNoError(h.t, err); len(replay.deployments) == 0 {
		return 0
	}
	return int(replay.deployments[0].MinVersion)
}

func TestVersion1FunctionsAreThoseOfTheStateOrRefused(t *testing.T) {
	interrupted := []int{0, 5, 10, 35, 36, 37, 38, 39, 45, 50, 55, 60, 65, 70, 75, 80, 85, 90, 95, 97, 99}
	for name, c := range map[string]struct {
		cutSeconds                  []int
		changes                     []functionChange
		asOfSecond, expectedVersion int
	}{
		"before the first file":                {[]int{0, 1, 5}, nil, 1, 0},
		"before an interruption":               {interrupted, []functionChange{{2, 30, 35}}, 10, 1},
		"within an interruption":               {interrupted, []functionChange{{3, 30, 35}}, 25, refused},
		"first cut after it":                   {interrupted, []functionChange{{2, 12, 39}}, 35, 2},
		"later cut":                            {interrupted, []functionChange{{2, 12, 39}}, 38, 2},
		"two changes before the time":          {interrupted, []functionChange{{3, 30, 39}}, 36, 3},
		"change after the time":                {interrupted, []functionChange{{2, 37, 39}}, 36, 1},
		"change within the time's second":      {interrupted, []functionChange{{2, 36, 39}}, 36, refused},
		"changes before and after the time":    {interrupted, []functionChange{{3, 37, 39}}, 36, refused},
		"server clock lag, second file":        {interrupted, []functionChange{{1, 2, 39}, {2, 12, 45}}, 36, 1},
		"server clock lag, after a file":       {interrupted, []functionChange{{1, 2, 39}, {2, 12, 45}}, 41, refused},
		"server clock lag, long after the gap": {interrupted, []functionChange{{3, 12, 98}}, 36, 1},
		"two changes long after the time":      {interrupted, []functionChange{{3, 97, 98}}, 36, 1},
		"not yet archived by the next writer":  {[]int{0, 5, 10, 35, 36}, nil, 35, refused},
		"the same, within the interruption":    {[]int{0, 5, 10, 35, 36}, nil, 25, refused},
		"end of an uninterrupted run":          {[]int{0, 5, 10, 15}, nil, 15, 1},
		"after a short interruption":           {[]int{0, 5, 10, 18, 19, 20, 21}, []functionChange{{2, 11, 21}}, 19, 2},
		"between two interruptions":            {[]int{0, 5, 10, 32, 98, 99}, []functionChange{{2, 12, 99}}, 32, 2},
	} {
		t.Run(name, func(t *testing.T) {
			h := newVersion1History(t, c.changes...)
			h.putRanges(c.cutSeconds...)
			if version := h.readFunctionVersion(selectSecond(c.asOfSecond), backup.SilentProgress{}); version != c.expectedVersion {
				t.Errorf("got version %d, expected %d (%d is a refusal)", version, c.expectedVersion, refused)
			}
		})
	}
}

func TestCursorWithUnknownVersion1FunctionsGetsTheEarlierOnesAndAReport(t *testing.T) {
	h := newVersion1History(t, functionChange{3, 30, 35})
	h.putRanges(0, 10, 35)
	progress := new(recordedProgress)
	if version := h.readFunctionVersion(selectCursor(25), progress); version != 1 || len(progress.messages) != 1 {
		t.Errorf("got version %d and the reports %q, expected version 1 and one report", version, progress.messages)
	}
}

func TestLatestHasTheLastVersion1FunctionsAfterTheClockWasSetBack(t *testing.T) {
	h := newVersion1History(t)
	h.putSkewedRange(0, 10, 0)
	h.putSkewedRange(10, 12, -time.Hour)
	if version := h.readFunctionVersion(Selector{}, backup.SilentProgress{}); version != 1 {
		t.Errorf("got version %d, expected 1", version)
	}
}

func TestExpiryKeepsTheVersionOfTheLastRemoval(t *testing.T) {
	for nextVersion, expected := range map[uint64]int{3: 0, 4: refused} {
		h := newHistory(t)
		h.isVersion1 = true
		h.putFunctions(functionChange{1, 1, 2}, &wire.FunctionDeployment{MinVersion: 1})
		h.putFunctions(functionChange{2, 3, 4})
		h.putFull(6)
		h.putRanges(0, 10, 35, 36)
		h.putFunctions(functionChange{nextVersion, 30, 35}, &wire.FunctionDeployment{MinVersion: nextVersion})
		requireNoError(t, h.deleteExpiredFiles(getTime(8)))
		if version := h.readFunctionVersion(selectSecond(10), backup.SilentProgress{}); version != expected {
			t.Errorf("from version 2 to %d: got version %d, expected %d", nextVersion, version, expected)
		}
		if files, err := h.listFiles(t.Context(), functionsDirectory, ""); len(files) != 2 {
			t.Errorf("got %d files of functions and the error %v, expected those of the seconds 4 and 35", len(files), err)
		}
	}
}

func TestVersion1ArchiveTakesItsMetadataFromTheFeedAfterTheUpgrade(t *testing.T) {
	h := newVersion1History(t, functionChange{2, 8, 9})
	functionKey := keyspace.MetadataPrefix + "function/assign"
	table := &wire.ConsumerTable{Consumers: []*wire.Consumer{{Name: h.getVersion1ConsumerName()}, {Name: "billing"}}}
	h.transactions[7].Changes = append(h.transactions[7].Changes,
		&wire.FeedChange{Key: keyspace.MetadataVersionKey, IsWritten: true}, &wire.FeedChange{Key: functionKey, IsWritten: true},
		&wire.FeedChange{Key: keyspace.ConsumerTableKey, IsWritten: true, Content: wire.Encode(&wire.Content{Value: wire.Encode(table)})})
	h.putRanges(0, 6, 10)
	point, err := h.FindPoint(t.Context(), Selector{})
	requireNoError(t, err)
	var written bytes.Buffer
	requireNoError(t, (&Replay{Point: point, MemoryBytes: DefaultMemoryBytes, Progress: backup.SilentProgress{}}).WriteBackup(t.Context(), &written))
	var names []string
	_, err = backup.ReadBlocks(&written, func(block *wire.BackupBlock) error {
		if block.Deployment != nil {
			names = append(names, "a deployment")
		}
		for _, object := range block.MetadataObjects {
			if object.Key != keyspace.ConsumerTableKey {
				names = append(names, object.Key)
				continue
			}
			table, err := backup.DecodeConsumerTable(object)
			requireNoError(t, err)
			for _, consumer := range table.Consumers {
				names = append(names, consumer.Name)
			}
		}
		return nil
	})
	if expected := []string{"billing", functionKey}; err != nil || !slices.Equal(names, expected) {
		t.Errorf("the state has %q with the error %v, expected %q", names, err, expected)
	}
}
