package archive

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"filippo.io/age"

	"github.com/dalmoor-freight/qgraph/internal/admin/backup"
	"github.com/dalmoor-freight/qgraph/internal/admin/objectstore"
)

func (h *history) enableEncryption() {
	identity, err := age.GenerateX25519Identity()
	requireNoError(h.t, err)
	h.Recipients, h.Identities = []age.Recipient{identity.Recipient()}, []age.Identity{identity}
}

func (h *history) getFullName(second int) string {
	return file{directory: fullDirectory, cut: getCut(second), isEncrypted: len(h.Recipients) > 0}.getName()
}

func flipBit(t *testing.T, path string) {
	content, err := os.ReadFile(path)
	requireNoError(t, err)
	content[len(content)-5] ^= 1
	requireNoError(t, os.WriteFile(path, content, 0o600))
}

func (h *history) expectFileCount(directory string, expected int) {
	h.t.Helper()
	if files, err := h.listFiles(h.t.Context(), directory, ""); err != nil || len(files) != expected {
		h.t.Errorf("%s has %v with the error %v, expected %d files", directory, files, err, expected)
	}
}

func TestExpiryKeepsTheLastIntactFullBackup(t *testing.T) {
	damageFull := func(h *history) { flipBit(h.t, filepath.Join(h.directory, h.getFullName(24))) }
	for name, test := range map[string]struct {
		isEncrypted bool
		damage      func(*history)
	}{
		"plain":     {false, damageFull},
		"encrypted": {true, damageFull},
		"encrypted without a checksum": {true, func(h *history) {
			damageFull(h)
			deleteFiles(h.t, h.Archive, checksumsDirectory, getCut(12).cursor, getCut(24).cursor)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHistory(t)
			if test.isEncrypted {
				h.enableEncryption()
			}
			for _, second := range []int{0, 12, 24} {
				h.putFull(second)
			}
			h.putRanges(0, 10, 20, 30, 40)
			test.damage(h)
			if err := h.deleteExpiredFiles(getTime(30)); err == nil || !strings.Contains(err.Error(), h.getFullName(24)) {
				t.Errorf("the expiry returned %v, expected an error that names the damaged file", err)
			}
			h.expectState(Selector{}, 40)
			h.expectError(selectCursor(11), "begins at")

			h.putFull(36)
			requireNoError(t, h.deleteExpiredFiles(getTime(40)))
			h.expectState(Selector{}, 40)
			if h.expectFileCount(fullDirectory, 1); test.isEncrypted {
				h.expectFileCount(checksumsDirectory, 1)
			}
		})
	}
}

func TestCheckFailsAlthoughAnEarlierFullBackupIsIntact(t *testing.T) {
	h := newHistory(t)
	h.putFull(0)
	h.putFull(12)
	h.putRanges(0, 10, 20)
	flipBit(t, filepath.Join(h.directory, h.getFullName(12)))
	h.expectState(Selector{}, 20)
	point, err := h.FindPoint(t.Context(), Selector{})
	requireNoError(t, err)
	replay := &Replay{Point: point, MemoryBytes: DefaultMemoryBytes, Progress: backup.SilentProgress{}}
	point.DisableFallback()
	if err := replay.WriteBackup(t.Context(), io.Discard); err == nil || !strings.Contains(err.Error(), h.getFullName(12)) {
		t.Errorf("the check returned %v, expected an error that names the damaged file", err)
	}
}

// lockingStore refuses to delete one file, and every version of a full backup.
type lockingStore struct {
	versionedStore
	lockedName string
}

func (s lockingStore) Delete(ctx context.Context, name string) error {
	if name == s.lockedName {
		return fs.ErrPermission
	}
	return s.Store.Delete(ctx, name)
}

func (s lockingStore) DeleteVersions(ctx context.Context, directory string, isSelected func(string) bool) error {
	return errors.Join(s.versionedStore.DeleteVersions(ctx, directory, isSelected), fs.ErrPermission)
}

func TestLockedFullBackupKeepsOnlyItsOwnChanges(t *testing.T) {
	h := newHistory(t)
	for _, second := range []int{0, 12, 24} {
		h.putFull(second)
	}
	h.putRanges(0, 5, 10, 20, 30)
	store := lockingStore{versionedStore{h.Store, map[string]func(string) bool{}}, h.getFullName(12)}
	h.Store = store
	if err := h.deleteExpiredFiles(getTime(30)); !errors.Is(err, fs.ErrPermission) {
		t.Errorf("the expiry returned %v, expected the refusal", err)
	}
	h.expectState(selectCursor(15), 15)
	h.expectFileCount(changesDirectory, 2)
	if store.selections[changesDirectory] == nil || store.selections[fullDirectory] == nil {
		t.Errorf("only the versions of %v were deleted, expected those of every directory", store.selections)
	}
}

// truncatingStore confirms its first full backup, but stores only a part of it.
type truncatingStore struct {
	objectstore.Store
	hasTruncated atomic.Bool
}

func (s *truncatingStore) Put(ctx context.Context, name string, content io.Reader) error {
	if strings.HasPrefix(name, fullDirectory) && !s.hasTruncated.Swap(true) {
		data, err := io.ReadAll(content)
		return errors.Join(err, s.Store.Put(ctx, name, bytes.NewReader(data[:len(data)/2])))
	}
	return s.Store.Put(ctx, name, content)
}

func TestWriterReplacesADamagedFullBackup(t *testing.T) {
	h := newHistory(t)
	h.enableEncryption()
	h.Store = &truncatingStore{Store: h.Store}
	w := startWriter(t, startSmallCluster(t), h.Archive)
	// writeFull returns after the first full backup that the Writer reports as written.
	writeFull := func(last file) file {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		w.Report = func(message string) {
			if t.Log(message); strings.HasPrefix(message, "wrote a full backup") {
				cancel()
			}
		}
		written := w.writeFullBackups(ctx, last)
		requireNoError(t, h.readFile(t.Context(), written, func(content io.Reader) error {
			_, err := backup.Check(content, backup.SilentProgress{})
			return err
		}))
		return written
	}
	writeFull(file{})
	h.expectFileCount(fullDirectory, 1)

	last := writeFull(file{})
	flipBit(t, filepath.Join(h.directory, last.getName()))
	w.Retention = time.Millisecond
	writeFull(last)
}
