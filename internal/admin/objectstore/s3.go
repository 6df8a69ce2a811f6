package objectstore

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/url"
	"os"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/s3utils"

	"github.com/dalmoor-freight/qgraph/internal/admin/pipeline"
)

// deleteConcurrency allows for a bucket that locks weeks of files, each of which takes a request.
const deleteConcurrency = 16

type s3Store struct {
	client         *minio.Core
	bucket, prefix string
	partBytes      int
	*retryPolicy
}

func openS3(location *url.URL) (Store, error) {
	query := location.Query()
	endpointText := cmp.Or(query.Get("endpoint"), os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"))
	region := cmp.Or(query.Get("region"), os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION"))
	for name := range query {
		if name != "endpoint" && name != "region" {
			return nil, fmt.Errorf("the URL has the parameter %q, expected endpoint or region", name)
		}
	}
	if endpointText == "" {
		if err := checkNoProfileEndpoint(); err != nil {
			return nil, err
		}
		endpointText = amazonEndpoint
	}
	endpoint, err := url.Parse(endpointText)
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || strings.Trim(endpoint.Path, "/") != "" {
		return nil, fmt.Errorf("the endpoint is %q, expected https://HOST[:PORT] or http://HOST[:PORT]", endpointText)
	}
	options := &minio.Options{Creds: newCredentials(endpoint), Secure: endpoint.Scheme == "https", Region: region, MaxRetries: 1}
	client, err := minio.NewCore(endpoint.Host, options)
	if err != nil {
		return nil, err
	}
	policy := &retryPolicy{stallTimeout: defaultStallTimeout, retryTimeout: defaultRetryTimeout}
	return s3Store{client, location.Host, strings.Trim(location.Path, "/"), defaultPartBytes, policy}, nil
}

func (s s3Store) getKey(name string) string { return path.Join(s.prefix, name) }

func (s s3Store) ResolveLocation() (string, error) { return s.GetLocation(), nil }

func (s s3Store) GetLocation() string {
	return path.Join(s.client.EndpointURL().Host, s.bucket, s.prefix)
}

// listObjects passes the objects that options select to visit. A repeated request continues after the last key, unless it lists versions.
func (s s3Store) listObjects(ctx context.Context, options minio.ListObjectsOptions, visit func(minio.ObjectInfo)) error {
	return s.repeatWithStallTimeout(ctx, func(ctx context.Context, resetTimeout func()) error {
		for object := range s.client.ListObjectsIter(ctx, s.bucket, options) {
			resetTimeout()
			if object.Err != nil {
				return object.Err
			}
			visit(object)
			if !options.WithVersions {
				options.StartAfter = max(options.StartAfter, object.Key)
			}
		}
		return nil
	})
}

func (s s3Store) List(ctx context.Context, directory, startAfter string) (names []string, _ error) {
	options := minio.ListObjectsOptions{Prefix: s.getKey(directory) + "/", Recursive: true}
	if startAfter != "" {
		options.StartAfter = options.Prefix + startAfter
	}
	err := s.listObjects(ctx, options, func(object minio.ObjectInfo) {
		if name := strings.TrimPrefix(object.Key, options.Prefix); name > startAfter {
			names = append(names, name)
		}
	})
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	return slices.Compact(names), nil
}

func (s s3Store) Delete(ctx context.Context, name string) error {
	return s.deleteVersion(ctx, s.getKey(name), "")
}

func (s s3Store) deleteVersion(ctx context.Context, key, versionID string) error {
	return s.repeatWithStallTimeout(ctx, func(ctx context.Context, _ func()) error {
		return s.client.RemoveObject(ctx, s.bucket, key, minio.RemoveObjectOptions{VersionID: versionID})
	})
}

// DeleteVersions keeps the delete markers of a file with a remaining version, which their removal would uncover.
func (s s3Store) DeleteVersions(ctx context.Context, directory string, isSelected func(name string) bool) error {
	var versioning minio.BucketVersioningConfiguration
	err := s.repeatWithStallTimeout(ctx, func(ctx context.Context, _ func()) (err error) {
		versioning, err = s.client.GetBucketVersioning(ctx, s.bucket)
		return err
	})
	if minio.ToErrorResponse(err).Code == minio.NotImplemented || err == nil && versioning.Status == "" {
		return nil
	} else if err != nil {
		return fmt.Errorf("get the versioning state of the bucket: %w", err)
	}
	var contents, deleteMarkers []fileVersion
	options := minio.ListObjectsOptions{Prefix: s.getKey(directory) + "/", Recursive: true, WithVersions: true}
	if s3utils.IsGoogleEndpoint(*s.client.EndpointURL()) {
		// It lists generations in its own format otherwise. It refuses the header's x-goog name beside the x-amz headers of a signature.
		options.Set("X-Amz-Interop-List-Objects-Format", "enabled")
	}
	err = s.listObjects(ctx, options, func(object minio.ObjectInfo) {
		switch {
		case !isSelected(strings.TrimPrefix(object.Key, options.Prefix)):
		case object.IsDeleteMarker:
			deleteMarkers = append(deleteMarkers, fileVersion{object.Key, object.VersionID})
		default:
			contents = append(contents, fileVersion{object.Key, object.VersionID})
		}
	})
	if err != nil {
		return fmt.Errorf("list the versions in the bucket: %w", err)
	}
	refusals := map[string]error{}
	if err := s.deleteEachVersion(ctx, contents, refusals); err != nil {
		return err
	}
	deleteMarkers = slices.DeleteFunc(deleteMarkers, func(marker fileVersion) bool { return refusals[marker.key] != nil })
	if err := s.deleteEachVersion(ctx, deleteMarkers, refusals); err != nil || len(refusals) == 0 {
		return err
	}
	firstKey := slices.Min(slices.Collect(maps.Keys(refusals)))
	return fmt.Errorf("the bucket refuses to delete versions of %d files, such as %s: %w", len(refusals), firstKey, refusals[firstKey])
}

type fileVersion struct{ key, id string }

// deleteEachVersion adds to refusals, by key, and goes on: a lock or a legal hold applies to one version.
func (s s3Store) deleteEachVersion(ctx context.Context, versions []fileVersion, refusals map[string]error) error {
	return pipeline.Run(ctx, deleteConcurrency, len(versions), func(ctx context.Context, index int) (pipeline.Finish, error) {
		version := versions[index]
		err := s.deleteVersion(ctx, version.key, version.id)
		if err != nil && isTransient(err) {
			return nil, fmt.Errorf("delete version %s of %s: %w", version.id, version.key, err)
		}
		return func() error {
			if err != nil {
				refusals[version.key] = err
			}
			return nil
		}, nil
	})
}

// DeleteUnfinished aborts multipart uploads.
func (s s3Store) DeleteUnfinished(ctx context.Context, directory, substring string, before time.Time) error {
	return s.repeatWithStallTimeout(ctx, func(ctx context.Context, resetTimeout func()) (err error) {
		for upload := range s.client.ListIncompleteUploads(ctx, s.bucket, s.getKey(directory)+"/", true) {
			resetTimeout()
			err = cmp.Or(err, upload.Err)
			if err == nil && strings.Contains(path.Base(upload.Key), substring) && upload.Initiated.Before(before) {
				err = s.client.AbortMultipartUpload(ctx, s.bucket, upload.Key, upload.UploadID)
			}
		}
		return err
	})
}
