package archive

import (
	"bytes"
	"context"
	"fmt"
	"strings"

	"github.com/dalmoor-freight/qgraph/internal/base/committime"
)

// formatGuardName is an empty file that earlier releases take for a full backup of a later format, so they refuse the archive.
// They would ignore the files whose cursors are from committime.FirstSuccessorTime on, and restore an earlier state as the latest.
var formatGuardName = fullDirectory + "/" + strings.Repeat("v", 55) + "_needs-a-later-release_v3"

// putFormatGuard precedes the upload of f.
func (a *Archive) putFormatGuard(ctx context.Context, f file) error {
	if getCommitTime(f.cursor) < committime.FirstSuccessorTime || a.hasFormatGuard.Load() {
		return nil
	}
	if err := a.putUnlessStalled(ctx, formatGuardName, new(bytes.Reader)); err != nil {
		return fmt.Errorf("store %s: %w", formatGuardName, err)
	}
	a.hasFormatGuard.Store(true)
	return nil
}
