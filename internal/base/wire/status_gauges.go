package wire

import "github.com/dalmoor-freight/qgraph/internal/base/timeouts"

// The keys in NodeStatus.Gauges that other processes interpret.
const (
	DiskStallGauge = "disk_stall_timestamp_microseconds"
	UptimeGauge    = "uptime_microseconds"
)

// GetDiskStallTime returns 0, unless the server's disk is so late that the server is of no use to a quorum. It then returns
// the cluster time of the disk's last progress, which advances if the disk is only slow. s may be nil.
func (s *NodeStatus) GetDiskStallTime() uint64 { return s.GetGauges()[DiskStallGauge] }

// IsConnecting reports whether the server has started so recently that it may not have all its links yet. s may be nil.
func (s *NodeStatus) IsConnecting() bool {
	uptime, isReported := s.GetGauges()[UptimeGauge]
	return isReported && uptime < uint64(timeouts.Outage.Microseconds())
}
