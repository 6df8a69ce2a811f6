// Package objectstore stores named, immutable files in a directory or in S3-compatible storage.
package objectstore

import (
	"context"
	"fmt"
	"io"
	"net/url"
	"strings"
	"time"
)

// Store is safe for concurrent use. A name has the form DIRECTORY/FILE.
type Store interface {
	// Put stores content under name, atomically and durably. If content fails, it stores nothing.
	Put(ctx context.Context, name string, content io.Reader) error
	Open(ctx context.Context, name string) (io.ReadCloser, error)
	// List returns the files in directory that sort after the file startAfter, ascending and without the directory.
	List(ctx context.Context, directory, startAfter string) ([]string, error)
	Delete(ctx context.Context, name string) error
	// DeleteVersions deletes the copies that a versioned bucket keeps of the selected files in directory, which Delete only hides.
	// If the bucket refuses some, it deletes the others, and then fails.
	DeleteVersions(ctx context.Context, directory string, isSelected func(name string) bool) error
	// DeleteUnfinished deletes what interrupted calls of Put have left in directory before the given time, if the
	// file's name contains substring.
	DeleteUnfinished(ctx context.Context, directory, substring string, before time.Time) error
	// GetLocation returns the location with what the environment adds to it: the working directory, or the endpoint.
	GetLocation() string
	// ResolveLocation is GetLocation with symbolic links resolved. It creates a missing directory.
	ResolveLocation() (string, error)
}

// IsURL reports whether location is not a plain path.
func IsURL(location string) bool { return strings.Contains(location, "://") }

// Open returns the store at location: a directory's path, file:///PATH or s3://BUCKET/PREFIX. It contacts nothing.
func Open(location string) (Store, error) {
	if location != "" && !IsURL(location) {
		return &directoryStore{path: location}, nil
	}
	parsed, err := url.Parse(location)
	switch {
	case err == nil && parsed.User != nil:
		return nil, fmt.Errorf("the URL has a user name; %s", credentialsHint)
	case err == nil && parsed.Scheme == "s3":
		return openS3(parsed)
	case err == nil && parsed.Scheme == "file" && parsed.Host == "" && parsed.Path != "" && parsed.RawQuery+parsed.Fragment == "":
		return &directoryStore{path: parsed.Path}, nil
	}
	return nil, fmt.Errorf("the archive is %q, expected a directory, file:///PATH or s3://BUCKET/PREFIX", location)
}
