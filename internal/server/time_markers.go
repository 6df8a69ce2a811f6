package server

import (
	"context"
	"sync"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/changefeed"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
	"github.com/dalmoor-freight/qgraph/internal/server/timemarker"
)

const (
	timeMarkerTimeout = 5 * time.Second
	// Failures are logged once they have lasted for timeMarkerWarningInterval.
	timeMarkerWarningInterval = time.Minute
)

// runTimeMarkers commits time markers while the cluster retains changes, and this server leads the marker's shard.
func (s *Server) runTimeMarkers(ctx context.Context) {
	peers := &transport.Pool{GetOptions: s.getPeerOptions}
	defer peers.CloseIdle()
	findShard := func() uint32 { return keyspace.FindShard(keyspace.TimeMarkerKey, uint32(len(s.GetLayout().Shards))) }
	committer := &timemarker.Committer{ReadClocks: func(ctx context.Context) []timemarker.ClockReading { return s.readWallClocks(ctx, peers, findShard()) }}
	ticker := time.NewTicker(timemarker.Interval)
	defer ticker.Stop()
	for healthyAt := time.Now(); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		var err error
		retention := s.getChangeRetention() // only a backup reads markers, and that needs every change
		if s.GetLayout().HasVersion(wire.Version3) && retention != nil && len(retention.ExcludedPrefixes) == 0 && s.IsLeader(findShard()) {
			err = s.stepTimeMarker(ctx, committer)
		} else {
			peers.CloseIdle()
		}
		if err == nil {
			healthyAt = time.Now()
		} else if time.Since(healthyAt) > timeMarkerWarningInterval && ctx.Err() == nil {
			s.logger.Warn("cannot commit time markers, so a restore cannot select these times; trying again", "error", err)
			healthyAt = time.Now()
		}
	}
}

func (s *Server) stepTimeMarker(ctx context.Context, committer *timemarker.Committer) error {
	ctx, cancel := context.WithTimeout(ctx, timeMarkerTimeout)
	defer cancel()
	connected, err := s.getMaintenanceSession(ctx)
	if err != nil {
		return err
	}
	committer.Engine, committer.Feed = connected.Engine, changefeed.Client{Runtime: connected}
	return committer.Step(ctx)
}

// readWallClocks returns a reading for each replica of shard.
func (s *Server) readWallClocks(ctx context.Context, peers *transport.Pool, shard uint32) []timemarker.ClockReading {
	ctx, cancel := context.WithTimeout(ctx, wallTimeTimeout)
	defer cancel()
	layout := s.GetLayout()
	replicas := layout.Shards[shard].Servers
	readings := make([]timemarker.ClockReading, len(replicas))
	var calls sync.WaitGroup
	for i, id := range replicas {
		calls.Go(func() {
			response, _ := peers.CallAdmin(ctx, layout.FindServer(id).GetAddress(), &wire.AdminRequest{GetWallTime: true}) // a failure reads as 0
			readings[i] = timemarker.ClockReading{WallTimeMs: response.GetWallTimeMs(), ReceivedAt: time.Now()}
		})
	}
	calls.Wait()
	return readings
}
