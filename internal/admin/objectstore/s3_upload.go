package objectstore

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/base64"
	"fmt"
	"io"

	"github.com/minio/minio-go/v7"
)

const (
	// defaultPartBytes bounds the memory of one upload. With maxPartCount, a file has at most 1.2 TiB.
	defaultPartBytes = 128 << 20
	maxPartCount     = 10_000
)

// Put sends the parts itself, each with its length. For Google Cloud Storage, the client library would send content of an
// unknown length in one request, which it then refuses to do.
func (s s3Store) Put(ctx context.Context, name string, content io.Reader) error {
	key, part := s.getKey(name), new(bytes.Buffer)
	if err := s.readPart(part, content); err != nil {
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
	err := s.repeatRequest(ctx, func() (err error) {
		uploadID, err = s.client.NewMultipartUpload(ctx, s.bucket, key, minio.PutObjectOptions{})
		return err
	})
	if err != nil {
		return err
	}
	if err := s.putParts(ctx, key, uploadID, part, content); err != nil {
		abortCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), firstRetryTimeout)
		defer cancel()
		_ = s.client.AbortMultipartUpload(abortCtx, s.bucket, key, uploadID) // DeleteUnfinished repeats it
		return err
	}
	return nil
}

// readPart replaces part by the next bytes of content. It is shorter than partBytes only at the end.
func (s s3Store) readPart(part *bytes.Buffer, content io.Reader) error {
	part.Reset()
	_, err := part.ReadFrom(io.LimitReader(content, int64(s.partBytes)))
	return err
}

// putParts uploads part and the remainder of content, and completes the upload.
func (s s3Store) putParts(ctx context.Context, key, uploadID string, part *bytes.Buffer, content io.Reader) error {
	var parts []minio.CompletePart
	for number := 1; part.Len() > 0; number++ {
		if number > maxPartCount {
			return fmt.Errorf("the file exceeds %d parts of %d bytes, the limit of an upload to S3", maxPartCount, s.partBytes)
		}
		options := minio.PutObjectPartOptions{Md5Base64: computeMD5(part.Bytes())}
		err := s.repeatRequest(ctx, func() error {
			stored, err := s.client.PutObjectPart(ctx, s.bucket, key, uploadID, number, bytes.NewReader(part.Bytes()), int64(part.Len()), options)
			parts = append(parts[:number-1], minio.CompletePart{PartNumber: number, ETag: stored.ETag})
			return err
		})
		if err == nil {
			err = s.readPart(part, content)
		}
		if err != nil {
			return err
		}
	}
	return s.repeatRequest(ctx, func() error {
		_, err := s.client.CompleteMultipartUpload(ctx, s.bucket, key, uploadID, parts, minio.PutObjectOptions{})
		return err
	})
}

func computeMD5(data []byte) string {
	sum := md5.Sum(data)
	return base64.StdEncoding.EncodeToString(sum[:])
}
