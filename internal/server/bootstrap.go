package server

import (
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/storage"
	"github.com/dalmoor-freight/qgraph/internal/storage/wal"
)

// A cluster is created in two phases. First every server durably stores the initial layout in its
// bootstrap file, and nothing starts. Then the servers adopt the layout, from `qgraph init` or from each
// other. A server creates its first logs only if it has that file, and deletes the file once they are
// synced. So a crash at any point loses nothing, and a server that has lost its disk creates no log (S11).
//
// Concurrent inits use the cluster ID as a ballot. A server refuses to prepare a lower ID than it has, and lets
// `qgraph init` start only the layout that it prepared last. Package cluster describes the order of the requests.

const bootstrapPollInterval = 20 * time.Millisecond

var errSuperseded = errors.New("another run of the init command has prepared this server for another cluster")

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
		return wire.NewFailure(wire.Code_CODE_STALE, "server %s already belongs to cluster %016x", s.config.Name, own.layout.ClusterId)
	}
	previous, err := d.readBootstrap()
	if previous != nil && previous.layout.ClusterId > layout.ClusterId {
		return wire.NewFailure(wire.Code_CODE_STALE, "%v", errSuperseded)
	}
	if err == nil {
		err = d.writeIdentityFile(bootstrapName, prepared)
	}
	if err != nil {
		s.fail(err)
		return wire.NewFailure(wire.Code_CODE_UNAVAILABLE, "%v", err)
	}
	return nil
}

// describeInitState returns nil if the server has a cluster.
func (s *Server) describeInitState() *wire.InitState {
	if s.GetLayout() != nil {
		return nil
	}
	state := &wire.InitState{BinaryVersion: wire.BinaryVersion, JoinAddresses: s.config.JoinAddresses}
	if prepared, _ := s.directory.readBootstrap(); prepared != nil { // prepareCluster reports a read error
		state.PreparedClusterId = prepared.layout.ClusterId
	}
	return state
}

// readBootstrap returns the content of the bootstrap file, or nil unless it exists and is intact.
func (d *dataDirectory) readBootstrap() (*identity, error) {
	prepared, err := d.readIdentityFile(bootstrapName)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, storage.ErrCorrupt) {
		return nil, nil
	}
	return prepared, err
}

// isBootstrapDue reports whether the recovered node has to create the first logs. All replicas must start
// from the same configuration, so a server that knows a later placement receives checkpoints instead.
func (i *instance) isBootstrapDue(current *wire.Layout) (bool, error) {
	prepared, err := i.server.directory.readBootstrap()
	return prepared != nil && prepared.layout.ClusterId == current.ClusterId && i.node.GetLogSequence() == 0 &&
		slices.EqualFunc(prepared.layout.Shards, current.Shards, wire.Equal), err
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
