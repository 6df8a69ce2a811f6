package server

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dalmoor-freight/qgraph/internal/storage"
	"github.com/dalmoor-freight/qgraph/internal/storage/wal"
)

// The entries of a data directory.
const (
	lockName         = "LOCK"
	identityName     = "identity"
	identityCopyName = "identity.copy" // replaces a damaged identity
	bootstrapName    = "bootstrap"     // an identity that `qgraph init` has prepared
	dataName         = "data"
	logName          = "data/wal"
	storeName        = "data/store"
	// The first corrupt data is kept for good, since it is the most complete. The latest replaces others.
	firstQuarantineName  = "corrupt-first"
	latestQuarantineName = "corrupt-latest"
)

// dataDirectory is a locked data directory.
type dataDirectory struct {
	fs   vfs.FS
	path string
	lock io.Closer

	writeMutex sync.Mutex
	identity   atomic.Pointer[identity] // the durable one; nil if there is none
}

// openDataDirectory creates and locks the directory, and checks that it is the named server's.
func openDataDirectory(fileSystem vfs.FS, path, serverName string, logger *slog.Logger) (*dataDirectory, error) {
	d := &dataDirectory{fs: fileSystem, path: path}
	if err := createDirectory(fileSystem, path); err != nil {
		return nil, fmt.Errorf("create the data directory: %w", err)
	}
	var err error
	if d.lock, err = fileSystem.Lock(d.getPath(lockName)); err != nil {
		return nil, fmt.Errorf("cannot lock the data directory %s; another server may be using it: %w", path, err)
	}
	if err := d.loadIdentity(serverName, logger); err != nil {
		return nil, errors.Join(fmt.Errorf("data directory %s: %w", path, err), d.close())
	}
	return d, nil
}

// createDirectory durably creates path and its absent ancestors.
func createDirectory(fileSystem vfs.FS, path string) error {
	parent := fileSystem.PathDir(path)
	if _, err := fileSystem.Stat(path); !errors.Is(err, fs.ErrNotExist) || parent == path {
		return err
	}
	if err := createDirectory(fileSystem, parent); err != nil {
		return err
	}
	if err := fileSystem.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return wal.SyncDirectory(fileSystem, parent)
}

func (d *dataDirectory) getPath(name string) string { return d.fs.PathJoin(d.path, name) }

func (d *dataDirectory) getIdentity() *identity { return d.identity.Load() }

func (d *dataDirectory) close() error { return d.lock.Close() }

func (d *dataDirectory) hasEntry(name string) bool {
	_, err := d.fs.Stat(d.getPath(name))
	return !errors.Is(err, fs.ErrNotExist)
}

func (d *dataDirectory) loadIdentity(serverName string, logger *slog.Logger) error {
	loaded, err := d.readIdentityFile(identityName)
	copied, _ := d.readIdentityFile(identityCopyName)
	if copied != nil && errors.Is(err, storage.ErrCorrupt) {
		logger.Error("replacing a damaged file with its copy", "error", err)
		loaded, err = copied, d.writeIdentityFile(identityName, copied)
	}
	switch {
	case errors.Is(err, fs.ErrNotExist) && d.hasEntry(dataName) && copied != nil:
		return fmt.Errorf("it has data but no %s file; if the data is that of server %q of cluster %016x, copy %s to %[1]s",
			identityName, copied.name, copied.layout.ClusterId, identityCopyName)
	case errors.Is(err, fs.ErrNotExist) && d.hasEntry(dataName):
		return fmt.Errorf("it has data but no %s file, so its server and cluster are unknown; empty it to rebuild this server from the other replicas", identityName)
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case errors.Is(err, storage.ErrCorrupt) && d.hasEntry(dataName) && !d.hasOtherReplicas():
		return fmt.Errorf("%w, %s is not intact either, and the data may have no other replica; if the fault tolerance is above 0, "+
			"empty the directory to rebuild this server, and otherwise restore a backup", err, identityCopyName)
	case errors.Is(err, storage.ErrCorrupt):
		path, moveErr := d.quarantineData(identityName)
		if moveErr == nil {
			logger.Error("moved corrupt data aside, to rebuild from the other replicas", "moved_to", path, "error", err)
		}
		return moveErr
	case err != nil:
		return err
	case loaded.name != serverName:
		return fmt.Errorf("it belongs to server %q of cluster %016x, but this server's name is %q", loaded.name, loaded.layout.ClusterId, serverName)
	}
	d.identity.Store(loaded)
	if copied == nil { // it is damaged, or a binary of version 1 has created the directory
		return d.writeIdentityFile(identityCopyName, loaded)
	}
	return wal.SyncDirectory(d.fs, d.path) // the last process may have died between a rename and its sync
}

// hasOtherReplicas reports whether the damaged identity file or its copy still shows a fault tolerance above 0.
func (d *dataDirectory) hasOtherReplicas() bool {
	return slices.ContainsFunc([]string{identityName, identityCopyName}, func(name string) bool {
		data, err := d.readFile(name)
		return err == nil && hasReplicatedLayout(data)
	})
}

func (d *dataDirectory) readFile(name string) ([]byte, error) {
	file, err := d.fs.Open(d.getPath(name))
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(file)
	return data, errors.Join(err, file.Close())
}

func (d *dataDirectory) readIdentityFile(name string) (*identity, error) {
	data, err := d.readFile(name)
	if err != nil {
		return nil, err
	}
	return decodeIdentity(data)
}

// createIdentity saves created unless there is an identity already, and reports whether it did. A
// server that has been prepared for that cluster starts from the initial layout instead. One that has been
// prepared for another cluster returns errSuperseded, unless isRunning says that created's cluster has started.
func (d *dataDirectory) createIdentity(created *identity, isRunning bool) (bool, error) {
	d.writeMutex.Lock()
	defer d.writeMutex.Unlock()
	if d.getIdentity() != nil {
		return false, nil
	}
	prepared, err := d.readBootstrap()
	switch {
	case err != nil:
		return false, err
	case prepared == nil:
	case prepared.layout.ClusterId == created.layout.ClusterId && prepared.server == created.server:
		created = prepared
	case !isRunning:
		return false, errSuperseded
	}
	err = d.saveIdentityLocked(created)
	return err == nil, err
}

func (d *dataDirectory) saveIdentity(saved *identity) error {
	d.writeMutex.Lock()
	defer d.writeMutex.Unlock()
	return d.saveIdentityLocked(saved)
}

// raiseVersion durably makes binaries below version refuse the directory, which must have an identity.
func (d *dataDirectory) raiseVersion(version uint32) error {
	d.writeMutex.Lock()
	defer d.writeMutex.Unlock()
	raised := *d.getIdentity()
	raised.version = version
	return d.saveIdentityLocked(&raised)
}

// saveIdentityLocked never lowers the format version.
func (d *dataDirectory) saveIdentityLocked(saved *identity) error {
	if previous := d.getIdentity(); previous != nil {
		saved.version = max(saved.version, previous.version)
	}
	err := d.writeIdentityFile(identityCopyName, saved)
	if err == nil {
		err = d.writeIdentityFile(identityName, saved)
	}
	if err == nil {
		d.identity.Store(saved)
	}
	return err
}

func (d *dataDirectory) writeIdentityFile(name string, saved *identity) error {
	data, err := saved.encode()
	if err == nil {
		err = d.replaceFile(name, data)
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", d.getPath(name), err)
	}
	return nil
}

// replaceFile writes a file atomically and durably.
func (d *dataDirectory) replaceFile(name string, data []byte) error {
	temporaryPath := d.getPath(name + ".tmp")
	file, err := d.fs.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return d.renameDurably(temporaryPath, d.getPath(name))
}

func (d *dataDirectory) renameDurably(oldPath, newPath string) error {
	if err := d.fs.Rename(oldPath, newPath); err != nil {
		return err
	}
	return wal.SyncDirectory(d.fs, d.path)
}

// quarantineData moves the log and the store aside in one step, followed by the named files.
func (d *dataDirectory) quarantineData(fileNames ...string) (path string, err error) {
	if path = d.getPath(firstQuarantineName); d.hasEntry(firstQuarantineName) {
		path = d.getPath(latestQuarantineName)
	}
	if err := errors.Join(d.fs.RemoveAll(path), d.fs.RemoveAll(d.getPath(bootstrapName)), d.fs.MkdirAll(d.getPath(dataName), 0o700)); err != nil {
		return "", err
	}
	if err := d.renameDurably(d.getPath(dataName), path); err != nil {
		return "", err
	}
	for _, name := range fileNames {
		if err := d.renameDurably(d.getPath(name), d.fs.PathJoin(path, name)); err != nil {
			return "", err
		}
	}
	return path, nil
}
