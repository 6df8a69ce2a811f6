package objectstore

import (
	"cmp"
	"context"
	"io"

	"github.com/minio/minio-go/v7"
)

// s3Download reads an object. After a failure or a stall, it requests the remainder.
type s3Download struct {
	store s3Store
	ctx   context.Context
	key   string
	// The first response sets size and etag.
	offset, size int64
	etag         string

	body       io.ReadCloser // nil between two requests
	requestCtx context.Context
	cancel     context.CancelCauseFunc
}

func (s s3Store) Open(ctx context.Context, name string) (io.ReadCloser, error) {
	d := &s3Download{store: s, ctx: ctx, key: s.getKey(name)}
	if err := s.repeatRequest(ctx, d.requestRemainder); err != nil {
		return nil, err
	}
	return d, nil
}

func (d *s3Download) requestRemainder() error {
	var options minio.GetObjectOptions
	if d.offset > 0 {
		if err := options.SetRange(d.offset, 0); err != nil {
			return err
		}
	}
	d.requestCtx, d.cancel = context.WithCancelCause(d.ctx)
	defer d.store.startStallTimer(d.cancel).Stop()
	body, info, _, err := d.store.client.GetObject(d.requestCtx, d.store.bucket, d.key, options)
	if err != nil {
		return d.failRequest(err)
	}
	d.body = body
	if d.offset == 0 {
		d.size, d.etag = info.Size, info.ETag
	} else if info.ETag != d.etag || d.size >= 0 && info.Size >= 0 && d.offset+info.Size != d.size {
		return d.failRequest(errFileReplaced)
	}
	return nil
}

// failRequest ends the current request, and returns the cause of err.
func (d *s3Download) failRequest(err error) error {
	err = cmp.Or(context.Cause(d.requestCtx), err)
	_ = d.Close()
	return err
}

func (d *s3Download) Read(buffer []byte) (count int, _ error) {
	isAtEnd := d.offset == d.size
	if isAtEnd {
		return 0, io.EOF
	}
	err := d.store.repeatRequest(d.ctx, func() (err error) {
		if d.body == nil {
			if err := d.requestRemainder(); err != nil {
				return err
			}
		}
		defer d.store.startStallTimer(d.cancel).Stop()
		count, err = d.body.Read(buffer)
		d.offset += int64(count)
		isAtEnd = err == io.EOF //nolint:errorlint // the transport gives another error if the body is incomplete
		if err == nil || isAtEnd {
			return nil
		}
		if err := d.failRequest(err); count == 0 {
			return err
		}
		return nil
	})
	if isAtEnd {
		return count, io.EOF
	}
	return count, err
}

func (d *s3Download) Close() (err error) {
	if d.body != nil {
		err, d.body = d.body.Close(), nil
	}
	d.cancel(nil)
	return err
}
