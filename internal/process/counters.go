package process

import "reflect"

// Counters counts events since process start. The name tag is the counter's name in NodeStatus.
type Counters struct {
	MessagesSent   uint64 `name:"messages_sent"`
	BatchesSent    uint64 `name:"batches_sent"`
	LinkResets     uint64 `name:"link_resets"`
	RelayedBatches uint64 `name:"relayed_batches"`
	Suspicions     uint64 `name:"suspicions"`

	ParallelFlushes uint64 `name:"parallel_flushes"`

	Campaigns            uint64 `name:"campaigns"`
	Elections            uint64 `name:"elections"`
	ColdRestarts         uint64 `name:"cold_restarts"`
	Handovers            uint64 `name:"handovers"`
	LogTruncations       uint64 `name:"log_truncations"`
	ConfigurationChanges uint64 `name:"configuration_changes"`
	ReplicasRetired      uint64 `name:"replicas_retired"`

	Checkpoints          uint64 `name:"checkpoints"`
	CheckpointsSent      uint64 `name:"checkpoints_sent"`
	CheckpointsInstalled uint64 `name:"checkpoints_installed"`
	TransferredBytes     uint64 `name:"transferred_bytes"`
	StorageReads         uint64 `name:"storage_reads"`

	PreparesHandled       uint64 `name:"prepares_handled"`
	VotesApplied          uint64 `name:"votes_applied"`
	StaleRefusals         uint64 `name:"stale_refusals"`
	LockRefusals          uint64 `name:"lock_refusals"`
	LockWaits             uint64 `name:"lock_waits"`
	Reservations          uint64 `name:"reservations"`
	ExpiredReservations   uint64 `name:"expired_reservations"`
	PreemptedReservations uint64 `name:"preempted_reservations"`
	RefreshedReservations uint64 `name:"refreshed_reservations"`
	SpeculativeReads      uint64 `name:"speculative_reads"`
	DependentVotes        uint64 `name:"dependent_votes"`
	DependentAborts       uint64 `name:"dependent_aborts"`
	Seals                 uint64 `name:"seals"`
	Revokes               uint64 `name:"revokes"`
	ProbeAborts           uint64 `name:"probe_aborts"`
	ExpiryAborts          uint64 `name:"expiry_aborts"`
	ExpiredAnswers        uint64 `name:"expired_answers"`
	WatermarkQueries      uint64 `name:"watermark_queries"`
	RecordsForgotten      uint64 `name:"records_forgotten"`
	RecordsRetained       uint64 `name:"records_retained"`
	RecordsExpired        uint64 `name:"records_expired"`

	CommitsCoordinated    uint64 `name:"commits_coordinated"`
	AbortsCoordinated     uint64 `name:"aborts_coordinated"`
	CommitMicroseconds    uint64 `name:"commit_microseconds"`
	DirectCommits         uint64 `name:"direct_commits"`
	CommitsForwarded      uint64 `name:"commits_forwarded"`
	CommitsPreparedAtHome uint64 `name:"commits_prepared_at_home"`
	Recoveries            uint64 `name:"recoveries"`
	Resolves              uint64 `name:"resolves"`

	Requests         uint64 `name:"requests"`
	OverloadRefusals uint64 `name:"overload_refusals"`
	WatchFrames      uint64 `name:"watch_frames"`
	WatchReloads     uint64 `name:"watch_reloads"`
	Invalidations    uint64 `name:"invalidations"`
}

// ToMap returns the counters by name.
func (c *Counters) ToMap() map[string]uint64 {
	value := reflect.ValueOf(c).Elem()
	counters := make(map[string]uint64, value.NumField())
	for i := range value.NumField() {
		counters[value.Type().Field(i).Tag.Get("name")] = value.Field(i).Uint()
	}
	return counters
}
