package wal

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	temporarySpareName = "spare.tmp"
	// zeroChunkBytes is the size of the writes that fill a new spare. A sync may have to wait for one of them.
	zeroChunkBytes = 256 << 10
)

// Spares has the files in which the next segments start. They are truncated segments, or files of zeros, which
// recovery ignores like any file without a valid header. Creating and deleting them is left to Maintain, so that
// it delays no sync. Spares is safe for concurrent use.
type Spares struct {
	options Options
	due     chan struct{} // of capacity 1

	// removalMutex is held while a file is neither in paths nor deleted, so that takeAll misses none with old records.
	removalMutex sync.Mutex

	mutex         sync.Mutex
	paths         []string
	retainedCount int  // Maintain deletes the files beyond this number
	isRequested   bool // Maintain has to create a file
	isDirect      bool
}

func newSpares(options Options) *Spares {
	return &Spares{options: options, due: make(chan struct{}, 1)}
}

// Due receives a value whenever Maintain has new work.
func (s *Spares) Due() <-chan struct{} { return s.due }

// Maintain creates the spare that the log will soon need, and deletes those that it will not. Calls must not overlap.
func (s *Spares) Maintain(ctx context.Context) error {
	err := s.createRequested(ctx)
	for hasMore := true; hasMore && err == nil && ctx.Err() == nil; {
		hasMore, err = s.removeExcess()
	}
	if err != nil {
		return fmt.Errorf("write-ahead log in %s: %w", s.options.Directory, err)
	}
	return nil
}

func (s *Spares) signalWork() {
	select {
	case s.due <- struct{}{}:
	default:
	}
}

// add takes files that have no needed batch. Maintain then keeps retainedCount files.
func (s *Spares) add(segments []segment, retainedCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, added := range segments {
		s.paths = append(s.paths, added.path)
	}
	s.retainedCount = retainedCount
	if len(s.paths) > retainedCount {
		s.signalWork()
	}
}

// request asks for a file, unless there is one. isDirect tells that direct writes are known to work.
func (s *Spares) request(isDirect bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.paths) == 0 {
		s.isRequested, s.isDirect = true, isDirect
		s.signalWork()
	}
}

// takeBeyond removes the oldest file from s if there are more than retainedCount. The caller holds s.mutex.
func (s *Spares) takeBeyond(retainedCount int) (path string, found bool) {
	if len(s.paths) <= retainedCount {
		return "", false
	}
	path, s.paths = s.paths[0], s.paths[1:]
	return path, true
}

func (s *Spares) take() (path string, found bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.takeBeyond(0)
}

func (s *Spares) takeAll() (paths []string) {
	s.removalMutex.Lock()
	defer s.removalMutex.Unlock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	paths, s.paths = s.paths, nil
	return paths
}

// forget precedes the replacement of the file at path, which may be a spare with an invalid header.
func (s *Spares) forget(path string) {
	s.removalMutex.Lock()
	defer s.removalMutex.Unlock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.paths = slices.DeleteFunc(s.paths, func(spare string) bool { return spare == path })
}

// removeExcess deletes one file. A deletion that a crash undoes is harmless.
func (s *Spares) removeExcess() (isRemoved bool, err error) {
	s.removalMutex.Lock()
	defer s.removalMutex.Unlock()
	s.mutex.Lock()
	path, found := s.takeBeyond(s.retainedCount)
	s.mutex.Unlock()
	if !found {
		return false, nil
	}
	return true, s.options.FS.Remove(path)
}

// createRequested gives the file its name once its blocks and size are durable, which asynchronous syncs rely on.
func (s *Spares) createRequested(ctx context.Context) error {
	s.mutex.Lock()
	isRequested, isDirect := s.isRequested, s.isDirect
	s.isRequested = false
	s.mutex.Unlock()
	if !isRequested {
		return nil
	}
	name, err := s.findUnusedName()
	if err != nil {
		return err
	}
	fs, directory := s.options.FS, s.options.Directory
	temporaryPath, path := fs.PathJoin(directory, temporarySpareName), fs.PathJoin(directory, name)
	file, err := fs.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := errors.Join(s.writeZeros(ctx, file, isDirect), file.Close()); err != nil {
		return err
	}
	if err := fs.Rename(temporaryPath, path); err != nil {
		return err
	}
	if err := SyncDirectory(fs, directory); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.paths, s.retainedCount = append(s.paths, path), max(s.retainedCount, 1)
	return nil
}

// findUnusedName returns a name that only Maintain creates. A file that has such a name may be a segment by now.
func (s *Spares) findUnusedName() (string, error) {
	names, err := s.options.FS.List(s.options.Directory)
	for number := len(names); ; number++ {
		if name := fmt.Sprintf("prepared-%06d%s", number, segmentSuffix); !slices.Contains(names, name) {
			return name, err
		}
	}
}

// writeZeros leaves a shorter file once ctx is done.
func (s *Spares) writeZeros(ctx context.Context, file vfs.File, isDirect bool) error {
	if _, err := s.options.setDirect(file, isDirect); err != nil {
		return err
	}
	fileBytes := s.options.getSegmentEnd()
	chunkBytes := min(zeroChunkBytes, roundUpToPage(int(fileBytes)))
	zeros := allocatePages(chunkBytes)[:chunkBytes]
	for offset := int64(0); offset < fileBytes && ctx.Err() == nil; offset += int64(len(zeros)) {
		if _, err := file.WriteAt(zeros, offset); err != nil {
			return err
		}
	}
	return file.SyncData()
}
