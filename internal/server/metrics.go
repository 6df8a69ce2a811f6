package server

import (
	"context"
	"maps"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/procfs"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
)

const metricPrefix = "qgraph_"

// metrics counts what happens outside the node, since process start.
type metrics struct {
	traffic             transport.Counters
	frameBudget         transport.Budget // of all clients
	connections         atomic.Int64
	refusedConnections  atomic.Uint64
	slowClients         atomic.Uint64
	erasedBeforeSeconds atomic.Uint64
	expiredObjects      atomic.Uint64
	indexWarnings       atomic.Pointer[map[string]string]    // nil unless this server runs the index tasks
	standbyProgress     atomic.Pointer[wire.StandbyProgress] // nil unless this server runs the tasks of a standby
	queueRefusals       atomic.Uint64
	unavailableRefusals atomic.Uint64
	loopIterations      atomic.Uint64
	paceMicroseconds    atomic.Uint64
	restoredLogSectors  atomic.Uint64
	rebuilds            atomic.Uint64

	loopStalls, loopStallMicroseconds atomic.Uint64
	logSyncs, logSyncMicroseconds     atomic.Uint64
	logSyncSeconds, lockWaitSeconds   prometheus.Histogram
}

func newMetrics() *metrics {
	return &metrics{logSyncSeconds: prometheus.NewHistogram(prometheus.HistogramOpts{
		Name:    metricPrefix + "log_sync_seconds",
		Help:    "Time to write and sync one group of log batches.",
		Buckets: prometheus.ExponentialBuckets(125e-6, 2, 16),
	}), lockWaitSeconds: prometheus.NewHistogram(prometheus.HistogramOpts{
		Name:    metricPrefix + "lock_wait_seconds",
		Help:    "Time that the oldest transaction of a batch waited for its turn on a contended object. It is not part of commit_seconds.",
		Buckets: prometheus.ExponentialBuckets(500e-6, 2, 16),
	})}
}

// observeConflict counts a response that has a failure or a grant.
func (m *metrics) observeConflict(response *wire.Response) {
	if response.Failure.GetCode() == wire.Code_CODE_UNAVAILABLE {
		m.unavailableRefusals.Add(1)
	}
	if grant := response.Grant; len(grant.GetMembers()) > 0 {
		m.lockWaitSeconds.Observe(float64(grant.WaitUs) / 1e6)
	}
}

func (m *metrics) observeLogSync(duration time.Duration) {
	m.logSyncs.Add(1)
	m.logSyncMicroseconds.Add(uint64(duration.Microseconds()))
	m.logSyncSeconds.Observe(duration.Seconds())
}

// addToStatus adds the counters and gauges of the process to those of the node.
func (m *metrics) addToStatus(status *wire.NodeStatus) {
	if warnings := m.indexWarnings.Load(); warnings != nil {
		status.IndexWarnings = *warnings
	}
	counters := map[string]uint64{
		"log_syncs":                  m.logSyncs.Load(),
		"log_sync_microseconds":      m.logSyncMicroseconds.Load(),
		"frames_sent":                m.traffic.FramesSent.Load(),
		"bytes_sent":                 m.traffic.BytesSent.Load(),
		"socket_writes":              m.traffic.Writes.Load(),
		"frames_received":            m.traffic.FramesReceived.Load(),
		"bytes_received":             m.traffic.BytesReceived.Load(),
		"refused_connections":        m.refusedConnections.Load(),
		"slow_client_disconnections": m.slowClients.Load(),
		"expired_objects":            m.expiredObjects.Load(),
		"queue_refusals":             m.queueRefusals.Load(),
		"unavailable_refusals":       m.unavailableRefusals.Load(),
		"loop_iterations":            m.loopIterations.Load(),
		"loop_stalls":                m.loopStalls.Load(),
		"loop_stall_microseconds":    m.loopStallMicroseconds.Load(),
		"restored_log_sectors":       m.restoredLogSectors.Load(),
		"corruption_rebuilds":        m.rebuilds.Load(),
	}
	gauges := map[string]uint64{"connections": uint64(m.connections.Load()), "pace_microseconds": m.paceMicroseconds.Load()}
	gauges["incomplete_frame_bytes"] = uint64(m.frameBudget.GetUsedBytes())
	gauges["erased_before_timestamp_seconds"] = m.erasedBeforeSeconds.Load()
	var usage syscall.Rusage
	if syscall.Getrusage(syscall.RUSAGE_SELF, &usage) == nil {
		counters["cpu_microseconds"] = uint64(usage.Utime.Nano()+usage.Stime.Nano()) / 1000
		counters["thread_wakeups"] = uint64(usage.Nvcsw)
	}
	// Rusage.Maxrss would include the peak of the parent process. Only Linux has /proc.
	if process, err := procfs.Self(); err == nil {
		if memory, err := process.NewStatus(); err == nil {
			gauges["resident_bytes"], gauges["peak_resident_bytes"] = memory.VmRSS, memory.VmHWM
		}
		if transfers, err := process.IO(); err == nil {
			counters["disk_written_bytes"] = transfers.WriteBytes
		}
	}
	maps.Copy(counters, status.Counters)
	maps.Copy(gauges, status.Gauges)
	status.Counters, status.Gauges = counters, gauges
}

func (s *Server) newRegistry() *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(s.metrics.logSyncSeconds, s.metrics.lockWaitSeconds, statusCollector{s}, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	evictions := prometheus.CounterOpts{
		Name: metricPrefix + "evicted_connections_total", Help: "Idle connections that were closed to admit new ones.",
	}
	countEvictions := func() float64 { return float64(s.connections.GetEvictionCount()) }
	registry.MustRegister(prometheus.NewCounterFunc(evictions, countEvictions))
	if authenticator := s.config.Authenticator; authenticator != nil {
		options := prometheus.GaugeOpts{Name: metricPrefix + "certificate_expiry_seconds", Help: "Unix time at which a certificate of this server expires."}
		registry.MustRegister(prometheus.NewGaugeFunc(options, func() float64 { return float64(authenticator.GetCertificateExpiry().Unix()) }))
		options = prometheus.GaugeOpts{Name: metricPrefix + "tls_unusable_files", Help: "TLS files that failed to reload."}
		countFiles := func() float64 { return float64(authenticator.CountUnusableFiles()) }
		registry.MustRegister(prometheus.NewGaugeFunc(options, countFiles))
	}
	return registry
}

// statusCollector exports the counters and gauges of NodeStatus.
type statusCollector struct{ server *Server }

// Describe sends nothing, which tells the registry that the set of metrics varies.
func (statusCollector) Describe(chan<- *prometheus.Desc) {}

func (c statusCollector) Collect(output chan<- prometheus.Metric) {
	ctx, cancel := context.WithTimeout(context.Background(), statusTimeout)
	defer cancel()
	status := c.server.GetStatus(ctx)
	if status == nil {
		status = new(wire.NodeStatus)
		c.server.metrics.addToStatus(status)
	}
	maps.Copy(status.Gauges, summarizeStatus(status))
	for name, value := range status.Counters {
		if isHistogramSum := name == "commit_microseconds" || name == "log_sync_microseconds"; !isHistogramSum {
			output <- newStatusMetric(name, prometheus.CounterValue, value)
		}
	}
	for name, value := range status.Gauges {
		output <- newStatusMetric(name, prometheus.GaugeValue, value)
	}
	output <- newCommitHistogram(status)
}

func newCommitHistogram(status *wire.NodeStatus) prometheus.Metric {
	var counts wire.LatencyHistogram
	copy(counts[:], status.CommitLatencyCounts)
	buckets, total := map[float64]uint64{}, uint64(0)
	for index, count := range counts {
		if total += count; index < len(wire.LatencyBounds) {
			buckets[wire.LatencyBounds[index].Seconds()] = total
		}
	}
	description := prometheus.NewDesc(metricPrefix+"commit_seconds", "Time from a commit's arrival at its coordinator to its last chosen vote.", nil, nil)
	return prometheus.MustNewConstHistogram(description, total, float64(status.Counters["commit_microseconds"])/1e6, buckets)
}

// summarizeStatus returns the fields of status that suit gauges.
func summarizeStatus(status *wire.NodeStatus) map[string]uint64 {
	gauges := map[string]uint64{
		"ready": 0, "degraded": 0, "led_shards": 0, "leaderless_shards": 0,
		"replicas":               uint64(len(status.Replicas)),
		"layout_version":         status.LayoutVersion,
		"suspected_servers":      uint64(len(status.SuspectedServers)),
		"relayed_servers":        uint64(len(status.RelayedServers)),
		"pending_attempts":       status.PendingAttemptCount,
		"pending_locked_objects": status.PendingLockedObjectCount,
	}
	countIf := func(name string, condition bool) {
		if condition {
			gauges[name]++
		}
	}
	countIf("ready", status.Ready)
	countIf("degraded", status.Degraded)
	for _, replica := range status.Replicas {
		countIf("led_shards", replica.IsLeader)
		countIf("leaderless_shards", replica.Leader == 0)
	}
	return gauges
}
