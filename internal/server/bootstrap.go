package server

import (
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/storage"
	"github.com/dalmoor-freight/qgraph/internal/wal"
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

// A cluster is created in two phases. First every server durably stores the initial layout in its
// bootstrap file, and nothing starts. Then the servers adopt the layout, from `qgraph init` or from each
// other. A server creates its first logs only if it has that file, and deletes the file once they are
// synced. So a crash at any point loses nothing, and a server that has lost its disk creates no log (S11).

const bootstrapPollInterval = 20 * time.Millisecond

// prepareCluster handles AdminRequest.init. It replaces the layout of an earlier, interrupted init.
func (s *Server) prepareCluster(layout *wire.Layout) *wire.Failure {
	prepared, failure := s.newIdentity(layout)
	if failure != nil {
		return failure
	}
	d := s.directory
	d.writeMutex.Lock()
	defer d.writeMutex.Unlock()
	if own := d.getIdentity(); own != nil {
		return wire.NewFailure(wire.Code_CODE_INVALID, "server %s already belongs to cluster %016x", s.config.Name, own.layout.ClusterId)
	}
	if err := d.writeIdentityFile(bootstrapName, prepared); err != nil {
		s.fail(err)
		return wire.NewFailure(wire.Code_CODE_UNAVAILABLE, "%v", err)
	}
	return nil
}

// readBootstrap returns the content of the bootstrap file, or nil unless it is intact and for clusterID.
func (d *dataDirectory) readBootstrap(clusterID uint64) (*identity, error) {
	prepared, err := d.readIdentityFile(bootstrapName)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, storage.ErrCorrupt) || err == nil && prepared.layout.ClusterId != clusterID {
		return nil, nil
	}
	return prepared, err
}

// isBootstrapDue reports whether the recovered node has to create the first logs. All replicas must start
// from the same configuration, so a server that knows a later placement receives checkpoints instead.
func (i *instance) isBootstrapDue(current *wire.Layout) (bool, error) {
	prepared, err := i.server.directory.readBootstrap(current.ClusterId)
	return prepared != nil && i.node.GetLogSequence() == 0 &&
		slices.EqualFunc(prepared.layout.Shards, current.Shards, (*wire.ReplicaSet).EqualVT), err
}

// removeBootstrapFile waits until this instance has synced its log.
func (i *instance) removeBootstrapFile() error {
	d := i.server.directory
	if !d.hasEntry(bootstrapName) {
		return nil
	}
	for i.logWriter.syncedSequence.Load() == 0 {
		select {
		case <-time.After(bootstrapPollInterval):
		case <-i.ctx.Done():
			return nil
		}
	}
	if err := d.fs.Remove(d.getPath(bootstrapName)); err != nil {
		return err
	}
	return wal.SyncDirectory(d.fs, d.path)
}
