package archive

import (
	"context"
	"errors"
	"io"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/admin/objectstore"
)

// fullStore refuses every new file.
type fullStore struct {
	objectstore.Store
	handlePut, handleDelete func()
}

func (s fullStore) Put(context.Context, string, io.Reader) error {
	s.handlePut()
	return errors.New("no space left on device")
}

func (s fullStore) DeleteUnfinished(context.Context, string, string, time.Time) error {
	s.handleDelete()
	return nil
}

func TestRetentionIsEnforcedWhileFullBackupsFail(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	w := newDirectoryWriter(t)
	var failureCount, cleanUpCount int
	w.Archive.Store = fullStore{w.Archive.Store, func() {
		if failureCount++; failureCount == 2 {
			cancel()
		}
	}, func() {
		if failureCount > 0 && ctx.Err() == nil {
			cleanUpCount++
		}
	}}
	if w.writeFullBackups(ctx, file{}); cleanUpCount == 0 {
		t.Error("nothing was deleted between two failed full backups")
	}
}

func TestFullBackupWithAFutureTimeDoesNotDelayTheNext(t *testing.T) {
	w := newDirectoryWriter(t)
	w.FullInterval = time.Millisecond
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	w.Archive.Store = fullStore{w.Archive.Store, cancel, func() {}}
	w.writeFullBackups(ctx, file{cut: cut{finishedAt: time.Now().AddDate(1, 0, 0)}})
	if !errors.Is(ctx.Err(), context.Canceled) {
		t.Errorf("no full backup started, with a FullInterval of %v", w.FullInterval)
	}
}
