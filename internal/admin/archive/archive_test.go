package archive

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/admin/backup"
	"github.com/dalmoor-freight/qgraph/internal/admin/objectstore"
	"github.com/dalmoor-freight/qgraph/internal/base/feedcursor"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func getTime(second int) time.Time { return time.Unix(1_800_000_000+int64(second), 0) }

func getCut(second int) cut {
	return cut{feedcursor.NewAfter(uint64(second)).Format(1), getTime(second).Add(-time.Millisecond), getTime(second)}
}

// history has one random transaction per second, and the state after each.
type history struct {
	*Archive
	t            *testing.T
	directory    string
	transactions []*wire.FeedTransaction
	states       []map[string]*wire.SnapshotObject
	isVersion1   bool // of the files that are written next
}

func newHistory(t *testing.T) *history {
	h, random, state := &history{t: t, directory: t.TempDir()}, rand.New(rand.NewPCG(1, 2)), map[string]*wire.SnapshotObject{}
	store, err := objectstore.Open(h.directory)
	requireNoError(t, err)
	h.Archive = &Archive{Store: store}
	for second := range 100 {
		transaction := &wire.FeedTransaction{Cursor: feedcursor.Cursor{Time: uint64(second)}.Format(1), WallTimeUs: getTime(second).UnixMicro() - 2000}
		for _, number := range random.Perm(20)[:4] {
			key := fmt.Sprint("k", number)
			change, object := &wire.FeedChange{Key: key, IsDeleted: random.IntN(4) == 0}, state[key].CloneVT()
			if change.IsDeleted {
				object = nil
			}
			if change.IsWritten = random.IntN(2) == 0; change.IsWritten {
				change.Content = []byte{byte(second)}
				object = &wire.SnapshotObject{Key: key, Content: change.Content, Counters: object.GetCounters()}
			}
			if delete(state, key); object != nil {
				change.Adds, state[key] = []*wire.CounterDelta{{Counter: "n", Delta: 1}}, object
				object.Counters = append(object.Counters, &wire.SnapshotCounter{Name: "n"})[:1]
				object.Counters[0].Value++
			}
			if change.IsDeleted || object != nil {
				transaction.Changes = append(transaction.Changes, change)
			}
		}
		h.transactions, h.states = append(h.transactions, transaction), append(h.states, maps.Clone(state))
	}
	return h
}

func (h *history) putFull(second int) {
	requireNoError(h.t, h.putStreamed(h.t.Context(), file{directory: fullDirectory, cut: getCut(second), isVersion1: h.isVersion1}, func(output io.Writer) error {
		file := backup.NewFileWriter(output)
		for _, object := range h.states[second] {
			requireNoError(h.t, file.WriteBlock(&wire.BackupBlock{Objects: []*wire.SnapshotObject{object}}))
		}
		return file.WriteSummary(&wire.BackupSummary{})
	}))
}

// putRanges writes a file of changes between each two consecutive seconds.
func (h *history) putRanges(seconds ...int) {
	for i, end := range seconds[1:] {
		f := file{directory: changesDirectory, cut: getCut(end), after: getCut(seconds[i]).cursor, isVersion1: h.isVersion1}
		requireNoError(h.t, h.putChanges(h.t.Context(), f, h.transactions[seconds[i]+1:end+1]))
	}
}

// selectSecond selects a time, and selectCursor the cursor after the transaction of that second.
func selectSecond(second int) Selector { return Selector{Time: getTime(second)} }
func selectCursor(second int) Selector { return Selector{Cursor: getCut(second).cursor} }

func (h *history) readState(asOf Selector, memoryBytes int) (map[string]*wire.SnapshotObject, error) {
	point, err := h.FindPoint(h.t.Context(), asOf)
	if err != nil {
		return nil, err
	}
	var written bytes.Buffer
	if err := (&Replay{Point: point, MemoryBytes: memoryBytes, Progress: backup.SilentProgress{}}).WriteBackup(h.t.Context(), &written); err != nil {
		return nil, err
	}
	state := map[string]*wire.SnapshotObject{}
	_, err = backup.ReadBlocks(&written, func(block *wire.BackupBlock) error {
		for _, object := range block.Objects {
			if state[object.Key] != nil {
				return fmt.Errorf("the key %q is repeated", object.Key)
			}
			state[object.Key] = object
		}
		return nil
	})
	return state, err
}

// expectState reads asOf in one pass and in many.
func (h *history) expectState(asOf Selector, second int) {
	h.t.Helper()
	for _, memoryBytes := range []int{DefaultMemoryBytes, 1000} {
		state, err := h.readState(asOf, memoryBytes)
		if err != nil || !maps.EqualFunc(state, h.states[second], wire.Equal) {
			h.t.Errorf("as of %v with %d bytes: got %v and the error %v, expected the state of second %d", asOf, memoryBytes, state, err, second)
		}
	}
}

func (h *history) expectError(asOf Selector, message string) {
	h.t.Helper()
	if _, err := h.readState(asOf, DefaultMemoryBytes); err == nil || !strings.Contains(err.Error(), message) {
		h.t.Errorf("as of %v: got the error %v, expected one with %q", asOf, err, message)
	}
}

func TestEachTimeSelectsTheLastCutOfOverlappingFiles(t *testing.T) {
	h := newHistory(t)
	h.expectError(Selector{}, "no full backup")
	h.putFull(5)
	h.putFull(15)
	h.putRanges(2, 8, 12, 18, 20, 60)
	h.putRanges(8, 10, 20) // by a second writer
	for asOf, expected := range map[int]int{8: 8, 11: 10, 14: 12, 15: 12, 19: 18, 29: 20, 60: 60} {
		h.expectState(selectSecond(asOf), expected)
	}
	for _, second := range []int{5, 7, 15, 30, 47, 60} {
		h.expectState(selectCursor(second), second)
	}
	h.expectState(Selector{}, 60)
	h.expectError(selectSecond(7), "begins at")
	h.expectError(selectSecond(61), "ends at")
	h.expectError(selectCursor(4), "begins at")
	h.expectError(selectCursor(61), "ends at")
	h.expectError(Selector{Cursor: feedcursor.NewAfter(30).Format(2)}, "belongs to cluster")
}

func TestLatestIsTheLastCutAfterTheClockWasSetBack(t *testing.T) {
	h := newHistory(t)
	h.putFull(0)
	h.putRanges(0, 50)
	last := getCut(20)
	last.cursor = getCut(60).cursor
	requireNoError(t, h.putChanges(t.Context(), file{directory: changesDirectory, cut: last, after: getCut(50).cursor}, h.transactions[51:61]))
	h.expectState(Selector{}, 60)
}

func TestGapIsNeverSkipped(t *testing.T) {
	h := newHistory(t)
	h.putFull(0)
	h.putRanges(0, 5, 10)
	h.putRanges(15, 20, 25, 30)
	h.expectState(selectSecond(10), 10)
	for _, asOf := range []Selector{selectSecond(11), selectSecond(25), selectCursor(12), {}} {
		h.expectError(asOf, "lacks some changes")
	}
	h.putFull(22)
	h.expectState(Selector{}, 30)
	h.expectError(selectSecond(21), "lacks some changes")
}

func TestWriterContinuesChangesThatLagBehindFullBackups(t *testing.T) {
	h := newHistory(t)
	expectEnd := func(second int) {
		t.Helper()
		fulls, err := h.listFiles(t.Context(), fullDirectory, "")
		requireNoError(t, err)
		if position, _, err := h.findEndOfChanges(t.Context(), fulls); position != getCut(second).cursor {
			t.Errorf("got the cursor %s and the error %v, expected that of second %d", position, err, second)
		}
	}
	h.putFull(2)
	h.putFull(20)
	expectEnd(2)
	h.putRanges(0, 5, 10)
	h.putFull(30)
	expectEnd(10)
	h.putRanges(10, 25, 35)
	expectEnd(35)
}

func TestExpiryKeepsWhatLaterTimesNeed(t *testing.T) {
	h := newHistory(t)
	for _, second := range []int{0, 12, 24} {
		h.putFull(second)
	}
	h.putRanges(0, 5, 10, 15, 20, 25)
	requireNoError(t, h.deleteExpiredFiles(getTime(18)))
	h.expectError(selectCursor(11), "begins at")
	h.expectState(selectSecond(18), 15)
	if files, err := h.listFiles(t.Context(), changesDirectory, ""); len(files) != 3 {
		t.Errorf("got the files %v and the error %v, expected the three after second 12", files, err)
	}
}

func TestDamagedFileOfChangesIsDetected(t *testing.T) {
	h := newHistory(t)
	h.putFull(0)
	h.putRanges(0, 5)
	path := filepath.Join(h.directory, file{directory: changesDirectory, cut: getCut(5), after: getCut(0).cursor}.getName())
	intact, err := os.ReadFile(path)
	requireNoError(t, err)
	flipped := bytes.Clone(intact)
	flipped[len(flipped)/2] ^= 1
	for _, content := range [][]byte{nil, intact[:len(intact)-1], flipped} {
		requireNoError(t, os.WriteFile(path, content, 0o600))
		h.expectError(Selector{}, "damaged")
		h.expectError(Selector{}, "--as-of "+getCut(0).cursor+" selects the last state before it")
	}
}
