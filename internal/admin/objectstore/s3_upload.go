package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"encoding/base64"
	"fmt"
	"io"

	"github.com/minio/minio-go/v7"
	"golang.org/x/sync/errgroup"
)

const (
	// defaultPartBytes bounds the memory of one upload, which holds two parts. With maxPartCount, a file has at most 1.2 TiB.
	defaultPartBytes = 128 << 20
	maxPartCount     = 10_000
	// Content that is in memory already goes over several connections, because the service limits the rate of each.
	bufferedPartBytes       = 8 << 20
	bufferedPartConcurrency = 8
)

// Put sends the parts itself, each with its length. For Google Cloud Storage, the client library would send content of an
// unknown length in one request, which it then refuses to do.
func (s s3Store) Put(ctx context.Context, name string, content io.Reader) error {
	key, concurrency := s.getKey(name), 1
	if _, isBuffered := content.(*bytes.Buffer); isBuffered {
		s.partBytes, concurrency = min(s.partBytes, bufferedPartBytes), bufferedPartConcurrency
	}
	part, err := s.readPart(content)
	if err != nil {
		return err
	}
	if part.Len() < s.partBytes {
		// Without TLS, the library's streaming signature would send an empty file without its length.
		options := minio.PutObjectOptions{DisableContentSha256: part.Len() == 0}
		return s.repeatRequest(ctx, func() error {
			_, err := s.client.PutObject(ctx, s.bucket, key, bytes.NewReader(part.Bytes()), int64(part.Len()), computeMD5(part.Bytes()), "", options)
			return err
		})
	}
	var uploadID string
	err = s.repeatRequest(ctx, func() (err error) {
		uploadID, err = s.client.NewMultipartUpload(ctx, s.bucket, key, minio.PutObjectOptions{})
		return err
	})
	if err != nil {
		return err
	}
	if err := s.putParts(ctx, key, uploadID, part, content, concurrency); err != nil {
		abortCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), firstRetryTimeout)
		defer cancel()
		_ = s.client.AbortMultipartUpload(abortCtx, s.bucket, key, uploadID) // DeleteUnfinished repeats it
		return err
	}
	return nil
}

// readPart returns the next bytes of content. They are fewer than partBytes only at the end.
func (s s3Store) readPart(content io.Reader) (*bytes.Buffer, error) {
	part := new(bytes.Buffer)
	_, err := part.ReadFrom(io.LimitReader(content, int64(s.partBytes)))
	return part, err
}

// putParts uploads part and the remainder of content, and completes the upload. It reads the next part during the uploads.
func (s s3Store) putParts(ctx context.Context, key, uploadID string, part *bytes.Buffer, content io.Reader, concurrency int) error {
	parts, partCount := make([]minio.CompletePart, maxPartCount), 0
	uploads, uploadCtx := errgroup.WithContext(ctx)
	uploads.SetLimit(concurrency)
	var err error
	for err == nil && part.Len() > 0 {
		if partCount++; partCount > maxPartCount {
			err = fmt.Errorf("the file exceeds %d parts of %d bytes, the limit of an upload to S3", maxPartCount, s.partBytes)
			break
		}
		number, data := partCount, part.Bytes()
		uploads.Go(func() error {
			options := minio.PutObjectPartOptions{Md5Base64: computeMD5(data)}
			return s.repeatRequest(uploadCtx, func() error {
				stored, err := s.client.PutObjectPart(uploadCtx, s.bucket, key, uploadID, number, bytes.NewReader(data), int64(len(data)), options)
				parts[number-1] = minio.CompletePart{PartNumber: number, ETag: stored.ETag}
				return err
			})
		})
		if err = uploadCtx.Err(); err == nil {
			part, err = s.readPart(content)
		}
	}
	if err := cmp.Or(uploads.Wait(), err); err != nil {
		return err
	}
	return s.repeatRequest(ctx, func() error {
		_, err := s.client.CompleteMultipartUpload(ctx, s.bucket, key, uploadID, parts[:partCount], minio.PutObjectOptions{})
		return err
	})
}

func computeMD5(data []byte) string {
	sum := md5.Sum(data)
	return base64.StdEncoding.EncodeToString(sum[:])
}
