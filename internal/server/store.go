package server

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/node"
	"github.com/dalmoor-freight/qgraph/internal/storage/pebblestore"
	"github.com/dalmoor-freight/qgraph/internal/storage/wal"
)

// damagedTablesName is the entry of the data directory that keeps the tables from which keys were excised.
const damagedTablesName = "corrupt-tables"

func (s *Server) getLogOptions() wal.Options {
	return wal.Options{FS: s.config.FS, Directory: s.directory.getPath(logName)}
}

// isDiskNearlyFull reports whether less than a tenth of the data directory's file system is available. It is false if that is unknown.
func (s *Server) isDiskNearlyFull() bool {
	usage, err := s.config.FS.GetDiskUsage(s.config.DataDirectory)
	return err == nil && usage.AvailBytes < usage.TotalBytes/10
}

func (s *Server) openStore() (*pebblestore.Store, error) {
	options := pebblestore.Options{
		FS: s.config.FS, Directory: s.directory.getPath(storeName), Logger: s.logger,
		MemoryBytes:  computeDataBytes(s.config.MemoryBytes),
		MaxOpenFiles: s.descriptors.storeFileCount, PreserveTables: s.directory.preserveTables,
	}
	if err := createDirectory(options.FS, options.Directory); err != nil {
		return nil, err
	}
	if err := s.checkStoreAgainstLog(options); err != nil {
		return nil, err
	}
	return pebblestore.Open(options)
}

// checkStoreAgainstLog changes no file. Pebble takes a damaged record of its manifest for a torn tail, and
// an ordinary open deletes the tables that the shortened manifest lacks. That is harmless only if the log
// still has every batch after the remaining checkpoint.
func (s *Server) checkStoreAgainstLog(options pebblestore.Options) error {
	options.IsReadOnly = true
	var saved *wire.NodeCheckpoint
	store, err := pebblestore.Open(options)
	if err == nil {
		saved, err = node.ReadCheckpoint(store)
		err = errors.Join(err, store.Close())
	}
	if err != nil && !errors.Is(err, pebblestore.ErrAbsent) {
		return err
	}
	if err := wal.CheckStart(s.getLogOptions(), saved.GetLogSequence()); err != nil {
		return fmt.Errorf("the log does not continue the last checkpoint in the MANIFEST of %s: %w", options.Directory, err)
	}
	return nil
}

// preserveTables implements pebblestore.Options.PreserveTables with hard links.
func (d *dataDirectory) preserveTables(paths []string) error {
	directory := d.getPath(damagedTablesName)
	if err := createDirectory(d.fs, directory); err != nil {
		return err
	}
	for _, path := range paths {
		// A table may be linked already, or a compaction may just have deleted it.
		err := vfs.LinkOrCopy(d.fs, path, d.fs.PathJoin(directory, d.fs.PathBase(path)))
		if err != nil && !errors.Is(err, fs.ErrExist) && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return wal.SyncDirectory(d.fs, directory)
}
