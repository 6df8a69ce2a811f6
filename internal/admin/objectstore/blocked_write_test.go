package objectstore

import (
	"context"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/testing/bubble"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

// blockedCopy is content whose write to a file takes duration. It replaces a dead network mount, which a test cannot create.
type blockedCopy struct {
	io.Reader
	duration time.Duration
}

func (c blockedCopy) WriteTo(io.Writer) (int64, error) {
	time.Sleep(c.duration)
	return 0, nil
}

func TestBlockedWriteToADirectoryEndsWithItsContext(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		const timeout = 30 * time.Minute
		checkPut := func(writeTime time.Duration) error {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			startTime := time.Now()
			if err := (&directoryStore{path: t.TempDir()}).Put(ctx, "full/1", blockedCopy{duration: writeTime}); err != nil && ctx.Err() == nil {
				t.Fatal(err)
			}
			if elapsed := time.Since(startTime); elapsed > timeout {
				return fmt.Errorf("the write ended after %v, expected at most its timeout of %v", elapsed, timeout)
			}
			return nil
		}
		if err := checkPut(time.Second); err != nil {
			t.Fatalf("the control failed: %v", err)
		}
		knownbug.ExpectFailure(t, checkPut(24*time.Hour))
	})
}
