package wire

// DiskStallGauge is the key in NodeStatus.Gauges of the result of GetDiskStallTime.
const DiskStallGauge = "disk_stall_timestamp_microseconds"

// GetDiskStallTime returns 0, unless the server's disk is so late that the server is of no use to a quorum. It then returns
// the cluster time of the disk's last progress, which advances if the disk is only slow. s may be nil.
func (s *NodeStatus) GetDiskStallTime() uint64 { return s.GetGauges()[DiskStallGauge] }
