package objectstore

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/url"
	"os"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

const (
	credentialsHint = "set the environment variables AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY"
	// partBytes is the memory of one upload. S3 allows 10,000 parts, so a file has at most 1.2 TiB.
	partBytes = 128 << 20
	// defaultRequestTimeout bounds a deletion, and each page of a listing.
	defaultRequestTimeout = 2 * time.Minute
)

type s3Store struct {
	client         *minio.Client
	bucket, prefix string
	requestTimeout time.Duration
}

func openS3(location *url.URL) (Store, error) {
	query := location.Query()
	endpointText := cmp.Or(query.Get("endpoint"), os.Getenv("AWS_ENDPOINT_URL"), "https://s3.amazonaws.com")
	region := cmp.Or(query.Get("region"), os.Getenv("AWS_REGION"))
	for name := range query {
		if name != "endpoint" && name != "region" {
			return nil, fmt.Errorf("the URL has the parameter %q, expected endpoint or region", name)
		}
	}
	endpoint, err := url.Parse(endpointText)
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || strings.Trim(endpoint.Path, "/") != "" {
		return nil, fmt.Errorf("the endpoint is %q, expected https://HOST[:PORT] or http://HOST[:PORT]", endpointText)
	}
	keys := credentials.NewEnvAWS()
	if value, err := keys.GetWithContext(nil); err != nil || value.SignerType.IsAnonymous() {
		return nil, fmt.Errorf("S3 needs credentials: %s", credentialsHint)
	}
	client, err := minio.New(endpoint.Host, &minio.Options{Creds: keys, Secure: endpoint.Scheme == "https", Region: region, MaxRetries: 3})
	if err != nil {
		return nil, err
	}
	return s3Store{client, location.Host, strings.Trim(location.Path, "/"), defaultRequestTimeout}, nil
}

// runWithTimeout cancels the context of send once requestTimeout has passed since its start or its last call of resetTimeout.
// The client's own timeout ends with the headers of a response.
func (s s3Store) runWithTimeout(ctx context.Context, send func(ctx context.Context, resetTimeout func()) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(s.requestTimeout, func() { cancel(fmt.Errorf("S3 has not completed a response within %v", s.requestTimeout)) })
	defer timer.Stop()
	err := send(ctx, func() { timer.Reset(s.requestTimeout) })
	return cmp.Or(context.Cause(ctx), err) // a canceled listing may end without an error
}

func (s s3Store) GetLocation() string {
	return path.Join(s.client.EndpointURL().Host, s.bucket, s.prefix)
}

func (s s3Store) Put(ctx context.Context, name string, content io.Reader, size int64) error {
	_, err := s.client.PutObject(ctx, s.bucket, path.Join(s.prefix, name), content, size, minio.PutObjectOptions{PartSize: partBytes, SendContentMd5: true})
	return err
}

func (s s3Store) Open(ctx context.Context, name string) (io.ReadCloser, error) {
	return s.client.GetObject(ctx, s.bucket, path.Join(s.prefix, name), minio.GetObjectOptions{})
}

func (s s3Store) List(ctx context.Context, directory, startAfter string) (names []string, _ error) {
	options := minio.ListObjectsOptions{Prefix: path.Join(s.prefix, directory) + "/", Recursive: true}
	if startAfter != "" {
		options.StartAfter = options.Prefix + startAfter
	}
	err := s.runWithTimeout(ctx, func(ctx context.Context, resetTimeout func()) error {
		for object := range s.client.ListObjectsIter(ctx, s.bucket, options) {
			if resetTimeout(); object.Err != nil {
				return object.Err
			}
			if name := strings.TrimPrefix(object.Key, options.Prefix); name > startAfter {
				names = append(names, name)
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	return names, nil
}

func (s s3Store) Delete(ctx context.Context, name string) error {
	return s.runWithTimeout(ctx, func(ctx context.Context, _ func()) error {
		return s.client.RemoveObject(ctx, s.bucket, path.Join(s.prefix, name), minio.RemoveObjectOptions{})
	})
}

// DeleteUnfinished aborts multipart uploads.
func (s s3Store) DeleteUnfinished(ctx context.Context, directory, substring string, before time.Time) error {
	return s.runWithTimeout(ctx, func(ctx context.Context, resetTimeout func()) (err error) {
		for upload := range s.client.ListIncompleteUploads(ctx, s.bucket, path.Join(s.prefix, directory)+"/", true) {
			resetTimeout()
			if err = cmp.Or(err, upload.Err); err == nil && strings.Contains(path.Base(upload.Key), substring) && upload.Initiated.Before(before) {
				err = minio.Core{Client: s.client}.AbortMultipartUpload(ctx, s.bucket, upload.Key, upload.UploadID)
			}
		}
		return err
	})
}
