package server

import (
	"fmt"
	"math"
	"runtime"
	"syscall"

	"github.com/dalmoor-freight/qgraph/internal/net/connlimit"
)

const (
	// minDescriptorLimit gives the store the 64 open files that Pebble needs at least.
	minDescriptorLimit = 256
	maxStoreFileCount  = 4096
	// maxInternalDescriptorCount covers the log, the listeners, the pollers, the files being written,
	// and several connections with each server of a large cluster.
	maxInternalDescriptorCount = 8192
	// maxSessionlessCount bounds the accepted connections beyond Config.MaxConnections: handshakes,
	// HTTP calls and idle HTTP connections.
	maxSessionlessCount = 16384
)

// descriptorBudget divides the process's file descriptors, because a failure to open a file is fatal.
type descriptorBudget struct {
	storeFileCount  int
	connectionCount int // accepted on both ports, except those of other servers
}

func (s *Server) limitDescriptors() (err error) {
	if s.descriptors, err = newDescriptorBudget(s.config.MaxConnections); err != nil {
		return err
	}
	s.connections = connlimit.New(s.descriptors.connectionCount)
	s.handshakes = connlimit.NewHandshakeLimiter(max(runtime.GOMAXPROCS(0)/2, 1))
	if limit := s.connections.GetMaxPinnedCount(); limit < s.config.MaxConnections {
		s.logger.Warn("RLIMIT_NOFILE allows fewer active connections than --max-connections", "limit", limit)
	}
	return nil
}

// newDescriptorBudget divides RLIMIT_NOFILE, which the Go runtime has raised to its hard limit.
func newDescriptorBudget(maxSessionCount int) (descriptorBudget, error) {
	var limits syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limits); err != nil {
		return descriptorBudget{}, fmt.Errorf("read RLIMIT_NOFILE: %w", err)
	}
	if limits.Max < minDescriptorLimit {
		return descriptorBudget{}, fmt.Errorf("RLIMIT_NOFILE (ulimit -n) is %d, below the minimum of %d",
			limits.Max, minDescriptorLimit)
	}
	limit := int(min(limits.Cur, math.MaxInt32))
	storeFileCount := min(limit/4, maxStoreFileCount)
	remainingCount := limit - storeFileCount - min(limit/4, maxInternalDescriptorCount)
	usefulCount := min(maxSessionCount, limit) + maxSessionlessCount
	return descriptorBudget{storeFileCount: storeFileCount, connectionCount: min(remainingCount, usefulCount)}, nil
}
