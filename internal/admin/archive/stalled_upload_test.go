package archive

import (
	"context"
	"errors"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/admin/objectstore"
	"github.com/dalmoor-freight/qgraph/internal/testing/bubble"
)

// slowStore takes delay for each byte of an upload.
type slowStore struct {
	objectstore.Store
	delay time.Duration
}

func (s slowStore) Put(ctx context.Context, _ string, content io.Reader) error {
	for {
		if _, err := content.Read(make([]byte, 1)); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(s.delay):
		}
	}
}

func TestUploadOfAFullBackupFailsOnlyIfItStalls(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		upload := func(delay time.Duration) error {
			return (&Archive{Store: slowStore{delay: delay}}).putStreamed(t.Context(), file{directory: fullDirectory}, func(output io.Writer) error {
				time.Sleep(2 * time.Hour) // a slow cluster is no stall of the store
				_, err := output.Write(make([]byte, 100))
				return err
			})
		}
		requireNoError(t, upload(10*time.Minute))
		if err := upload(24 * time.Hour); err == nil || !strings.Contains(err.Error(), "no progress") {
			t.Errorf("got %v, expected that the upload makes no progress", err)
		}
	})
}
