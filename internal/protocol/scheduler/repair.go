package scheduler

import "time"

// A server that lags counts for nothing towards its shards' fault tolerance, and never catches up while bulk writes
// take all that the other replicas can do. So while it needs repair, the background commits on its shards get only
// minCores. Its own transfers, and all other work, keep their rates.

// repairState paces the tasks that have DelaysRepair.
type repairState struct {
	isNeeded        bool // by this server
	nextBulkWriteAt time.Duration
}

// SetNeedsRepair reports whether this server has returned and is not current yet, or has a voter that needs a checkpoint.
func (s *Scheduler) SetNeedsRepair(isNeeded bool) { s.repair.isNeeded = isNeeded }

// NeedsRepair reports whether this server does.
func (s *Scheduler) NeedsRepair() bool { return s.repair.isNeeded }

// PeerNeedsRepair reports whether server has recently said that it does. One that is down needs none.
func (s *Scheduler) PeerNeedsRepair(server uint32) bool {
	return int(server) < len(s.peers) && s.peers[server].needsRepair && s.now < s.peers[server].expiresAt
}

func (s *Scheduler) isPaced(task Task) bool {
	return task.DelaysRepair && s.now < s.repair.nextBulkWriteAt
}

// chargeBulkWrite delays the next such task by the time in which minCores pay for cost.
func (s *Scheduler) chargeBulkWrite(cost time.Duration) {
	s.repair.nextBulkWriteAt = s.now + time.Duration(float64(min(cost, maxCharge))/minCores)
}
