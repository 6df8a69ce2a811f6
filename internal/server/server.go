package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/net/connlimit"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
	"github.com/dalmoor-freight/qgraph/internal/server/audit"
	"github.com/dalmoor-freight/qgraph/internal/server/controller"
	"github.com/dalmoor-freight/qgraph/internal/server/deployment"
	"github.com/dalmoor-freight/qgraph/internal/server/legacyrights"
	"github.com/dalmoor-freight/qgraph/internal/server/metadatacache"
	"github.com/dalmoor-freight/qgraph/internal/storage"
)

// maxRebuildCount ends a process whose disk keeps corrupting new data.
const maxRebuildCount = 8

// Server is a running server. Its methods are safe for concurrent use.
type Server struct {
	config       Config
	memory       memoryShares
	output       outputBudget
	logger       *slog.Logger
	audit        *audit.Log
	directory    *dataDirectory
	listener     net.Listener
	httpListener net.Listener // nil without Config.HTTPAddress
	injector     *transport.Injector
	descriptors  descriptorBudget
	connections  *connlimit.Limiter
	handshakes   *connlimit.HandshakeLimiter
	metadata     *metadatacache.Cache
	legacyRights *legacyrights.Rights
	functions    *deployment.Registry
	metrics      *metrics
	fail         context.CancelCauseFunc // stops the server with an error
	tasks        sync.WaitGroup
	maintenance  maintenanceSession
	voteSurvey   voteSurvey

	rightsFreshness metadatacache.Freshness // unused without TLS

	isNew            bool // the directory had no identity at process start
	hasMemberAddress bool // isAtMemberAddress held at process start, so the other servers can dial the listener

	adopted chan struct{} // closed once the directory has an identity
	started chan struct{} // closed once the first instance runs

	roles          atomic.Pointer[decodedRoles]          // see listRoles
	instance       atomic.Pointer[instance]              // nil while none runs
	controller     atomic.Pointer[controller.Controller] // nil until the first instance runs
	foreignCluster atomic.Uint64                         // the last other cluster of which a server has dialled this one
	hasHeardPeer   atomic.Bool                           // a server of its own cluster has sent a batch
	isFetching     atomic.Bool                           // a layout is being fetched from a peer

	indexRequestCount atomic.Int32 // in progress
}

// Run runs a server until ctx ends, and then stops it gracefully and returns nil. It returns an error
// if the server cannot start, or has to stop because a write or sync failed (S14).
func Run(ctx context.Context, config Config) (err error) {
	config = config.applyDefaults()
	if err := config.validate(); err != nil {
		return err
	}
	s := &Server{config: config, logger: config.Logger, metrics: newMetrics(), adopted: make(chan struct{}), started: make(chan struct{})}
	s.audit = audit.NewLog(s.logger.Handler())
	s.memory = divideMemory(config.MemoryBytes)
	s.output.limitBytes = s.memory.outputBytes
	s.metrics.frameBudget.SetLimits(s.memory.incomingFrameBytes, s.memory.slowFrameBytes)
	// lifetime outlasts ctx by the graceful stop.
	lifetime, fail := context.WithCancelCause(context.WithoutCancel(ctx))
	s.fail = fail
	defer func() { err = errors.Join(err, s.close()) }()
	if err := s.open(ctx); err != nil {
		return err
	}
	s.startFunctions(lifetime)
	if config.Authenticator != nil {
		s.tasks.Go(func() { config.Authenticator.RunOIDC(lifetime, s.logger) })
		s.tasks.Go(func() { config.Authenticator.RunReloader(lifetime, config.ReloadSignals, s.logger) })
	}
	s.tasks.Go(func() { s.acceptConnections(lifetime) })
	if s.httpListener != nil {
		s.tasks.Go(func() { s.serveHTTP(lifetime) })
	}
	s.logger.Info("listening", "name", config.Name, "address", s.listener.Addr().String(), "http_address", s.GetHTTPAddress())
	if config.HandleListening != nil {
		config.HandleListening(s.listener.Addr().String())
	}
	if len(s.config.JoinAddresses) > 0 {
		s.tasks.Go(func() {
			if err := s.joinCluster(lifetime); err != nil {
				s.fail(err)
			}
		})
	} else if s.isNew {
		s.logger.Info("the data directory is empty; waiting for `qgraph init ADDRESS...` or for a server of the cluster")
	}
	select {
	case <-s.adopted:
		if err := s.migrateVersion1(lifetime); err != nil {
			return err
		}
		if config.Authenticator != nil {
			s.startRightsTasks(ctx, lifetime)
		}
		return s.runInstances(lifetime, ctx.Done())
	case <-lifetime.Done():
		return context.Cause(lifetime)
	case <-ctx.Done():
		return nil
	}
}

func (s *Server) open(ctx context.Context) (err error) {
	if err := s.limitDescriptors(); err != nil {
		return err
	}
	if s.directory, err = openDataDirectory(s.config.FS, s.config.DataDirectory, s.config.Name, s.logger); err != nil {
		return err
	}
	if s.isNew = s.directory.getIdentity() == nil; !s.isNew {
		close(s.adopted)
	}
	if err := s.openMetadata(); err != nil {
		return err
	}
	if s.config.EnableFaults || s.config.Conditions != (transport.Conditions{}) {
		if s.injector, err = transport.NewInjector(s.config.Conditions); err != nil {
			return err
		}
	}
	if s.listener, err = transport.Listen(ctx, s.config.ListenAddress); err != nil {
		return err
	}
	s.hasMemberAddress = s.isAtMemberAddress()
	if s.config.HTTPAddress != "" {
		s.httpListener, err = new(net.ListenConfig).Listen(ctx, "tcp", s.config.HTTPAddress)
	}
	return err
}

func (s *Server) close() error {
	s.fail(errStopping)
	for _, listener := range []net.Listener{s.listener, s.httpListener} {
		if listener != nil {
			_ = listener.Close() // the HTTP server may have closed its own
		}
	}
	s.tasks.Wait()
	if s.injector != nil {
		s.injector.Close()
	}
	if s.directory == nil {
		return nil
	}
	return s.directory.close()
}

// runInstances runs one instance, and another after each corruption, until stop is closed.
func (s *Server) runInstances(lifetime context.Context, stop <-chan struct{}) error {
	announceStart := sync.OnceFunc(func() {
		close(s.started)
		s.startServices(lifetime, stop)
	})
	for rebuildCount := 0; ; rebuildCount++ {
		err := s.runInstance(lifetime, stop, announceStart)
		if !errors.Is(err, storage.ErrCorrupt) {
			return err
		}
		if s.directory.getIdentity().layout.FaultTolerance == 0 {
			return fmt.Errorf("%w; the cluster has no other replica, so restore a backup", err)
		}
		path, moveErr := s.directory.quarantineData()
		if moveErr != nil {
			return errors.Join(err, moveErr)
		}
		s.logger.Error("moved corrupt data aside, to rebuild from the other replicas", "moved_to", path, "error", err)
		if errors.Is(err, errStillRunning) || rebuildCount == maxRebuildCount {
			return fmt.Errorf("%w; the data is now in %s, and a restart rebuilds it from the other replicas", err, path)
		}
		s.metrics.rebuilds.Add(1)
	}
}

func (s *Server) runInstance(lifetime context.Context, stop <-chan struct{}, announceStart func()) error {
	current, err := newInstance(lifetime, s)
	if err != nil {
		return err
	}
	if err := current.start(); err != nil {
		return errors.Join(err, current.close())
	}
	s.instance.Store(current)
	announceStart()
	select {
	case <-stop:
		current.drain()
	case <-current.drained:
		current.drain()
	case <-current.ctx.Done():
	}
	s.instance.Store(nil)
	current.Stop(errStopping)
	err = context.Cause(current.ctx)
	if errors.Is(err, errStopping) {
		err = nil
	}
	return errors.Join(err, current.close())
}

func (s *Server) startServices(lifetime context.Context, stop <-chan struct{}) {
	ctx, cancel := context.WithCancel(lifetime)
	s.tasks.Go(func() {
		defer s.maintenance.close()
		defer cancel()
		select {
		case <-stop:
		case <-ctx.Done():
		}
	})
	s.startController(ctx)
	s.tasks.Go(func() { s.metadata.Run(ctx) })
	s.tasks.Go(func() { s.runVoteSurvey(ctx) })
	s.startIdempotencyCollector(ctx)
	s.tasks.Go(func() { s.runIndexTasks(ctx) })
	s.tasks.Go(func() { s.runTimeMarkers(ctx) })
	s.tasks.Go(func() { s.runStandbyTasks(ctx) })
	for _, service := range s.config.Services {
		s.tasks.Go(func() {
			if err := service(ctx, s); err != nil && ctx.Err() == nil {
				s.fail(err)
			}
		})
	}
}

// GetID returns the server's ID in the layout, or 0 while it has no cluster.
func (s *Server) GetID() uint32 {
	if identity := s.directory.getIdentity(); identity != nil {
		return identity.server
	}
	return 0
}

// GetAddress returns the address at which clients and other servers reach this server.
func (s *Server) GetAddress() string {
	return cmp.Or(s.config.AdvertisedAddress, s.listener.Addr().String())
}

// GetHTTPAddress returns the address of the HTTP listener, or "" if there is none. Its host is the first for which
// the certificate is valid: the listener's IP address, the host of Config.HTTPAddress, or that of GetAddress.
func (s *Server) GetHTTPAddress() string {
	if s.httpListener == nil {
		return ""
	}
	address := s.httpListener.Addr().(*net.TCPAddr)
	configuredHost, _, _ := net.SplitHostPort(s.config.HTTPAddress) // both were checked at the start
	advertisedHost, _, _ := net.SplitHostPort(s.GetAddress())
	hosts := []string{address.IP.String(), configuredHost, advertisedHost}
	if address.IP.IsUnspecified() {
		hosts = []string{advertisedHost}
	}
	host := hosts[max(slices.IndexFunc(hosts, s.config.Authenticator.IsHTTPHostValid), 0)]
	return net.JoinHostPort(host, fmt.Sprint(address.Port))
}

// GetLayout returns the latest layout, or nil while the server has no cluster. It does not block.
func (s *Server) GetLayout() *wire.Layout {
	if current := s.instance.Load(); current != nil {
		return current.layout.Load()
	}
	if identity := s.directory.getIdentity(); identity != nil {
		return identity.layout
	}
	return nil
}

// MergeLayout gives the node a layout of its cluster, which it spreads if there is news in it.
func (s *Server) MergeLayout(layout *wire.Layout) {
	if current := s.instance.Load(); current != nil {
		current.call(current.ctx, func() { current.node.MergeLayout(layout) })
	}
}

// IsLeader reports whether this server leads shard.
func (s *Server) IsLeader(shard uint32) bool {
	current, isLeader := s.instance.Load(), false
	return current != nil && current.call(current.ctx, func() { isLeader = current.node.IsLeader(shard) }) && isLeader
}

// GetStatus returns the node's status with the counters and gauges of the process. It returns nil if
// no node runs, or if ctx ends first.
func (s *Server) GetStatus(ctx context.Context) *wire.NodeStatus {
	current := s.instance.Load()
	var status *wire.NodeStatus
	if current == nil || !current.call(ctx, func() {
		status = current.node.CaptureStatus()
		status.Conflicts = current.conflicts.ListConflicts(time.Since(current.startTime))
	}) {
		return nil
	}
	status = status.CloneVT() // off the event loop, because it takes milliseconds
	status.Ready = status.Ready && !current.isDraining.Load()
	status.DirectoryVersion = s.directory.getIdentity().version
	status.BinaryVersion, status.Release = wire.BinaryVersion, s.config.Release
	s.metrics.addToStatus(status)
	s.addClusterRoleToStatus(status)
	maps.Copy(status.Counters, current.store.GetCounters())
	return status
}
