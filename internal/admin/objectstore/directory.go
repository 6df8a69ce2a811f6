package objectstore

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/atomicfile"
)

// directoryStore is a directory. Its files are readable only by their owner.
type directoryStore struct {
	path string
	// createdPaths has the subdirectories that have existed. If one vanishes with its mount, files must not go to the mount point.
	createdPaths sync.Map
}

func (d *directoryStore) getPath(name string) string {
	return filepath.Join(d.path, filepath.FromSlash(name))
}

func (d *directoryStore) ResolveLocation() (string, error) {
	if err := os.MkdirAll(d.path, 0o700); err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(d.GetLocation())
}

func (d *directoryStore) GetLocation() string {
	if absolute, err := filepath.Abs(d.path); err == nil {
		return absolute
	}
	return d.path
}

func (d *directoryStore) Put(_ context.Context, name string, content io.Reader) error {
	path := d.getPath(name)
	if _, isCreated := d.createdPaths.Load(filepath.Dir(path)); !isCreated {
		if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
			return err
		}
		d.createdPaths.Store(filepath.Dir(path), true)
	}
	return atomicfile.Write(path, 0o600, func(output io.Writer) error {
		_, err := io.Copy(output, content)
		return err
	})
}

func (d *directoryStore) Open(_ context.Context, name string) (io.ReadCloser, error) {
	return os.Open(d.getPath(name))
}

// List omits the temporary files of Put, whose names start with a dot.
func (d *directoryStore) List(_ context.Context, directory, startAfter string) (names []string, _ error) {
	entries, err := os.ReadDir(d.getPath(directory))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	d.createdPaths.Store(d.getPath(directory), true)
	for _, entry := range entries {
		if entry.Name() > startAfter && !strings.HasPrefix(entry.Name(), ".") {
			names = append(names, entry.Name())
		}
	}
	return names, err
}

func (d *directoryStore) Delete(_ context.Context, name string) error {
	return os.Remove(d.getPath(name))
}

// DeleteVersions has nothing to delete, because a directory keeps no versions.
func (*directoryStore) DeleteVersions(context.Context, string, func(string) bool) error { return nil }

func (d *directoryStore) DeleteUnfinished(_ context.Context, directory, substring string, before time.Time) error {
	entries, err := os.ReadDir(d.getPath(directory))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), ".") || !strings.Contains(entry.Name(), substring) {
			continue
		}
		if info, infoErr := entry.Info(); infoErr == nil && info.ModTime().Before(before) { // a running Put may have renamed it
			err = errors.Join(err, os.Remove(d.getPath(directory+"/"+entry.Name())))
		}
	}
	return err
}
