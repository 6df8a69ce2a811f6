package server

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
)

const (
	standbyTaskInterval = 250 * time.Millisecond
	// fenceTimeout bounds a request to a server of the former primary. Each server has one at a time.
	fenceTimeout    = 2 * time.Second
	progressTimeout = 2 * time.Second
)

// runStandbyTasks reads a standby's progress and fences former primaries, while this server leads the shard of the progress.
func (s *Server) runStandbyTasks(ctx context.Context) {
	var requests sync.WaitGroup
	defer requests.Wait()
	fencers := map[uint64]*fencer{} // by the ID of the former primary
	for ; ctx.Err() == nil; sleepUnlessCancelled(ctx, standbyTaskInterval) {
		layout := s.GetLayout()
		role := layout.ClusterRole
		isLeader := role != nil && s.IsLeader(keyspace.FindShard(keyspace.StandbyProgressKey, uint32(len(layout.Shards))))
		for _, former := range role.GetSuccession().ListUnfenced() {
			if len(former.Addresses) == 0 && layout.Fence.GetId() == former.Id { // a standby's first fence has its addresses
				former = layout.Fence
			}
			if previous := fencers[former.Id]; previous == nil || previous.fence.Term != role.Term || len(previous.former.Addresses) == 0 {
				fencers[former.Id] = newFencer(s, former, layout.DescribeAsRemote())
			}
			if isLeader {
				fencers[former.Id].startRequests(ctx, &requests)
			}
		}
		if isLeader && layout.IsStandby() {
			s.updateStandbyProgress(ctx, role.Pairing.Id)
		} else {
			s.metrics.standbyProgress.Store(nil)
		}
	}
}

// updateStandbyProgress keeps the last progress if the read fails, so that the lag grows.
func (s *Server) updateStandbyProgress(ctx context.Context, pairingID uint64) {
	ctx, cancel := context.WithTimeout(ctx, progressTimeout)
	defer cancel()
	connected, err := s.getMaintenanceSession(ctx)
	if err != nil {
		return
	}
	progress := new(wire.StandbyProgress)
	err = connected.Engine.Run(ctx, txn.Options{AllowSystemKeys: true}, func(tx *txn.Tx) error {
		objects, err := tx.GetMany(keyspace.StandbyProgressKey)
		if progress.Reset(); err != nil {
			return err
		}
		return wire.Decode(objects[0].Value, progress)
	})
	if err == nil && progress.PairingId == pairingID {
		s.metrics.standbyProgress.Store(progress)
	}
}

func (s *Server) addClusterRoleToStatus(status *wire.NodeStatus) {
	layout := s.GetLayout()
	for name, isTrue := range map[string]bool{
		"standby": layout.IsStandby(), "fenced": layout.IsFenced(), "writes_paused": layout.IsFrozen() && !layout.IsFenced(),
		"former_primary_unfenced": len(layout.GetClusterRole().GetSuccession().ListUnfenced()) > 0,
	} {
		if status.Gauges[name] = 0; isTrue {
			status.Gauges[name] = 1
		}
	}
	status.StandbyProgress, status.Gauges[wire.StandbyLagGauge] = s.metrics.standbyProgress.Load(), 0
	if currentAtMs := status.StandbyProgress.GetCurrentAtMs(); currentAtMs != 0 {
		status.Gauges[wire.StandbyLagGauge] = uint64(max(time.Now().UnixMilli()-currentAtMs, 1))
	}
}

// fencer gives a fence to each server of a former primary (R3).
type fencer struct {
	server                  *Server
	former                  *wire.RemoteCluster
	fence                   *wire.RemoteCluster
	isConfirmed, isInFlight []atomic.Bool // parallel to former.Addresses

	mutex  sync.Mutex
	rivals map[uint64]*wire.RemoteCluster // by ID: those that the replies have named
}

func newFencer(server *Server, former, fence *wire.RemoteCluster) *fencer {
	count := len(former.Addresses)
	return &fencer{
		server: server, former: former, fence: fence, rivals: map[uint64]*wire.RemoteCluster{},
		isConfirmed: make([]atomic.Bool, count), isInFlight: make([]atomic.Bool, count),
	}
}

// startRequests ends the fencing once every quorum of the former primary has a server that has saved the fence.
func (f *fencer) startRequests(ctx context.Context, requests *sync.WaitGroup) {
	unconfirmedCount := uint32(0)
	for index, address := range f.former.Addresses {
		if f.isConfirmed[index].Load() {
			continue
		}
		if unconfirmedCount++; f.isInFlight[index].Swap(true) {
			continue
		}
		requests.Go(func() {
			if f.sendFence(ctx, address) {
				f.isConfirmed[index].Store(true)
			}
			f.isInFlight[index].Store(false)
		})
	}
	// The addresses of a standby, or of the cluster of an earlier release's backup, may be unknown.
	if len(f.former.Addresses) > 0 && unconfirmedCount <= f.former.FaultTolerance && f.recordFencing(ctx, f.former.Id, nil) == nil {
		f.server.logger.Info("the former primary has saved the fence", "cluster", fmt.Sprintf("%016x", f.former.Id), "term", f.fence.Term)
	}
}

// recordFencing repeats the rivals of earlier calls, which a concurrent change of the role may have overwritten.
func (f *fencer) recordFencing(ctx context.Context, fencedID uint64, rivals []*wire.RemoteCluster) error {
	ctx, cancel := context.WithTimeout(ctx, fenceTimeout)
	defer cancel()
	f.mutex.Lock()
	for _, rival := range rivals {
		f.rivals[rival.Id] = wire.SelectHigherFence(rival, f.rivals[rival.Id])
	}
	rivals = slices.Collect(maps.Values(f.rivals))
	f.mutex.Unlock()
	return f.server.controller.Load().RecordFencing(ctx, f.fence.Term, fencedID, rivals)
}

// sendFence reports whether the server at address has saved the fence, or belongs to another cluster.
func (f *fencer) sendFence(ctx context.Context, address string) bool {
	layout, err := f.server.callRemoteCluster(ctx, f.former.Id, address, &wire.AdminRequest{Fence: f.fence})
	if err != nil || layout == nil {
		return err == nil || errors.Is(err, transport.ErrWrongCluster)
	}
	return f.yieldToRival(ctx, layout) && f.recordFencing(ctx, 0, append(layout.ListRivals(), layout.DescribeAsRemote())) == nil
}

// callRemoteCluster returns the layout in the response of the server at address, which must be in the cluster with clusterID.
func (s *Server) callRemoteCluster(ctx context.Context, clusterID uint64, address string, request *wire.AdminRequest) (*wire.Layout, error) {
	ctx, cancel := context.WithTimeout(ctx, fenceTimeout)
	defer cancel()
	options := s.getPeerOptions()
	options.ClusterID = clusterID
	response, err := transport.CallAdmin(ctx, address, "", options, request)
	return response.GetLayout(), err
}

// yieldToRival fences this cluster if the former primary's layout shows another promotion whose term is not lower (R3).
// It reports false if that fails.
func (f *fencer) yieldToRival(ctx context.Context, layout *wire.Layout) bool {
	ctx, cancel := context.WithTimeout(ctx, fenceTimeout)
	defer cancel()
	rival := wire.SelectHigherFence(layout.DescribeAsRemote(), layout.Fence).CloneVT()
	if rival.Id == f.fence.Id || rival.Term < f.fence.Term {
		return true
	}
	rival.Term = max(rival.Term, f.fence.Term+1)
	if local := f.server.GetLayout(); !local.RefusesApplications() && local.ClusterRole.GetTerm() < rival.Term {
		f.server.logger.Warn("another cluster has been promoted with a term that is not lower, so this one is fenced", "cluster", fmt.Sprintf("%016x", rival.Id))
	}
	return f.server.saveFence(ctx, rival) == nil
}

// saveFence handles AdminRequest.fence. It needs no quorum.
func (s *Server) saveFence(ctx context.Context, fence *wire.RemoteCluster) *wire.Failure {
	layout := s.GetLayout().CloneVT()
	if !layout.HasVersion(wire.Version3) {
		return wire.NewFailure(wire.Code_CODE_UNAVAILABLE, "server %s has no cluster of version %d", s.config.Name, wire.Version3)
	}
	layout.Fence = layout.MergeFence(fence)
	return s.mergeLayoutDurably(ctx, layout)
}
