package archive

import (
	"context"
	"fmt"
	"io"
	"time"
)

// stallTimeout allows for a part of an upload to S3 at 75 kB/s.
const stallTimeout = 30 * time.Minute

// stallDetector runs timer between the calls of Read.
type stallDetector struct {
	content io.Reader
	timer   *time.Timer
}

func (d stallDetector) Read(buffer []byte) (int, error) {
	d.timer.Stop()
	defer d.timer.Reset(stallTimeout)
	return d.content.Read(buffer)
}

// putUnlessStalled stores content of any size. It fails if the store neither reads nor finishes for stallTimeout.
func (a *Archive) putUnlessStalled(ctx context.Context, name string, content io.Reader) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(stallTimeout, func() { cancel(fmt.Errorf("the upload has made no progress for %v", stallTimeout)) })
	defer timer.Stop()
	err := a.Store.Put(ctx, name, stallDetector{content, timer})
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}
