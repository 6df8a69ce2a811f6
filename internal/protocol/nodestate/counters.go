package nodestate

import "reflect"

// Counters counts events since process start. The name tag is the counter's name in NodeStatus.
type Counters struct {
	MessagesSent   uint64 `name:"messages_sent"`
	BatchesSent    uint64 `name:"batches_sent"`
	LinkResets     uint64 `name:"link_resets"`
	RelayedBatches uint64 `name:"relayed_batches"`
	Suspicions     uint64 `name:"suspicions"`
	EndedSilences  uint64 `name:"ended_silences"`

	// Each of BatchesSent is charged to one cause.
	ReplicationBatches uint64 `name:"batches_for_replication"`
	CommitBatches      uint64 `name:"batches_for_commits"`
	ReadBatches        uint64 `name:"batches_for_reads"`
	WatchBatches       uint64 `name:"batches_for_watches"`
	EchoRequestBatches uint64 `name:"batches_for_echo_requests"`
	ProbeBatches       uint64 `name:"batches_for_probes"`
	EchoBatches        uint64 `name:"batches_for_echoes"`
	DeferredBatches    uint64 `name:"batches_for_deferred_work"`
	OtherBatches       uint64 `name:"batches_for_other_work"`

	ParallelFlushes uint64 `name:"parallel_flushes"`

	// Each of Elections is charged to the way in which its winner lost the previous leader.
	ElectionsAfterSilence     uint64 `name:"elections_after_silence"`
	ElectionsAfterLinkFailure uint64 `name:"elections_after_link_failure"`
	ElectionsAfterHandover    uint64 `name:"elections_after_handover"`
	ElectionsAfterResignation uint64 `name:"elections_after_resignation"`
	ElectionsAfterOtherCause  uint64 `name:"elections_after_other_cause"`
	// UrgentTransfers is the part of LeadershipTransfers that does not return a shard to a preferred server.
	UrgentTransfers uint64 `name:"urgent_handovers"`

	Campaigns            uint64 `name:"campaigns"`
	Elections            uint64 `name:"elections"`
	ColdRestarts         uint64 `name:"cold_restarts"`
	InheritedVotes       uint64 `name:"inherited_votes"`
	LeadershipTransfers  uint64 `name:"handovers"`
	LogTruncations       uint64 `name:"log_truncations"`
	ConfigurationChanges uint64 `name:"configuration_changes"`
	ReplicasRetired      uint64 `name:"replicas_retired"`

	Checkpoints          uint64 `name:"checkpoints"`
	CheckpointsSent      uint64 `name:"checkpoints_sent"`
	CheckpointsInstalled uint64 `name:"checkpoints_installed"`
	ReplicasRepaired     uint64 `name:"replicas_repaired"`
	TransfersAbandoned   uint64 `name:"transfers_abandoned"`
	TransferredBytes     uint64 `name:"transferred_bytes"`
	Redirects            uint64 `name:"redirects"`
	ObjectsMoved         uint64 `name:"objects_moved"`
	SingleEntryCommits   uint64 `name:"single_entry_commits"`
	StorageReads         uint64 `name:"storage_reads"`

	DeltaVotes          uint64 `name:"delta_votes"`
	DeltaBaseLoads      uint64 `name:"delta_base_loads"`
	DeltaBaseMismatches uint64 `name:"delta_base_mismatches"`

	PreparesHandled  uint64 `name:"prepares_handled"`
	VotesApplied     uint64 `name:"votes_applied"`
	StaleRefusals    uint64 `name:"stale_refusals"`
	LockRefusals     uint64 `name:"lock_refusals"`
	LockWaits        uint64 `name:"lock_waits"`
	IntentWaits      uint64 `name:"intent_waits"`
	LockGrants       uint64 `name:"lock_grants"`
	BatchMembers     uint64 `name:"batch_members"`
	LockRedirects    uint64 `name:"lock_redirects"`
	LockRestarts     uint64 `name:"lock_restarts"`
	ExpiredLocks     uint64 `name:"expired_locks"`
	SpeculativeReads uint64 `name:"speculative_reads"`
	DependentVotes   uint64 `name:"dependent_votes"`
	DependentAborts  uint64 `name:"dependent_aborts"`
	Seals            uint64 `name:"seals"`
	Revokes          uint64 `name:"revokes"`
	ProbeAborts      uint64 `name:"probe_aborts"`
	ExpiryAborts     uint64 `name:"expiry_aborts"`
	ExpiredAnswers   uint64 `name:"expired_answers"`
	WatermarkQueries uint64 `name:"watermark_queries"`
	RecordsForgotten uint64 `name:"records_forgotten"`
	RecordsRetained  uint64 `name:"records_retained"`
	RecordsExpired   uint64 `name:"records_expired"`

	LockTurns                   uint64 `name:"lock_turns"`
	LockTurnMembers             uint64 `name:"lock_turn_members"`
	LockTurnCommits             uint64 `name:"lock_turn_commits"`
	LockTurnAborts              uint64 `name:"lock_turn_aborts"`
	LockTurnReads               uint64 `name:"lock_turn_reads"`
	LockTurnMoveMicroseconds    uint64 `name:"lock_turn_move_microseconds"`
	LockTurnShardMicroseconds   uint64 `name:"lock_turn_shard_microseconds"`
	LockTurnCopyMicroseconds    uint64 `name:"lock_turn_copy_microseconds"`
	LockTurnClientMicroseconds  uint64 `name:"lock_turn_client_microseconds"`
	LockTurnReadMicroseconds    uint64 `name:"lock_turn_read_microseconds"`
	LockTurnHandoffMicroseconds uint64 `name:"lock_turn_handoff_microseconds"`

	CommitsCoordinated     uint64 `name:"commits_coordinated"`
	AbortsCoordinated      uint64 `name:"aborts_coordinated"`
	CommitMicroseconds     uint64 `name:"commit_microseconds"`
	DirectCommits          uint64 `name:"direct_commits"`
	ForwardedDirectCommits uint64 `name:"forwarded_direct_commits"`
	CommitsForwarded       uint64 `name:"commits_forwarded"`
	CommitsPreparedAtHome  uint64 `name:"commits_prepared_at_home"`
	Recoveries             uint64 `name:"recoveries"`
	Resolves               uint64 `name:"resolves"`

	ClientCommits      uint64 `name:"client_commits"`
	ClientCommitShards uint64 `name:"client_commit_shards"`
	PlacementSamples   uint64 `name:"placement_samples"`
	PlacementJoins     uint64 `name:"placement_joins"`
	MoveAttempts       uint64 `name:"move_attempts"`
	MoveAborts         uint64 `name:"move_aborts"`

	IndexEntryWrites   uint64 `name:"index_entry_writes"`
	IndexEntryRefusals uint64 `name:"index_entry_refusals"`
	CatalogRefusals    uint64 `name:"catalog_refusals"`
	UniqueViolations   uint64 `name:"unique_violations"`

	CallsRun       uint64 `name:"calls_run"`
	CallsForwarded uint64 `name:"calls_forwarded"`
	CallsRefused   uint64 `name:"calls_refused"`

	ViewCopies          uint64 `name:"view_copies"`
	ViewCopiesExpired   uint64 `name:"view_copies_expired"`
	ViewRefreshes       uint64 `name:"view_refreshes"`
	ViewRefreshFailures uint64 `name:"view_refresh_failures"`
	ViewExtensions      uint64 `name:"view_extensions"`
	ViewLocks           uint64 `name:"view_locks"`
	ViewLeases          uint64 `name:"view_leases"`

	Barriers              uint64 `name:"barriers"`
	BarriersVoided        uint64 `name:"barriers_voided"`
	VotePauses            uint64 `name:"vote_pauses"`
	VotePauseMicroseconds uint64 `name:"vote_pause_microseconds"`

	FeedTransactions    uint64 `name:"feed_transactions"`
	ExpiredFeedLeases   uint64 `name:"expired_feed_leases"`
	CopiedChangeBytes   uint64 `name:"copied_change_bytes"`
	AbandonedChangeGaps uint64 `name:"abandoned_change_gaps"`

	BackgroundRequests uint64 `name:"background_requests"`
	SpreadCommits      uint64 `name:"spread_commits"`

	LiveQueryRefills      uint64 `name:"live_query_refills"`
	LiveQueryRewoundPages uint64 `name:"live_query_rewound_pages"`
	LiveQuerySkippedCuts  uint64 `name:"live_query_skipped_cuts"`

	Requests         uint64 `name:"requests"`
	OverloadRefusals uint64 `name:"overload_refusals"`
	WatchFrames      uint64 `name:"watch_frames"`
	WatchReloads     uint64 `name:"watch_reloads"`
	Invalidations    uint64 `name:"invalidations"`

	// These are parts of OverloadRefusals.
	LockQueueRefusals    uint64 `name:"overload_refusals_by_lock_queue"`
	QueueDelayRefusals   uint64 `name:"overload_refusals_by_queue_delay"`
	RequestLimitRefusals uint64 `name:"overload_refusals_by_request_limit"`
	CallQueueRefusals    uint64 `name:"overload_refusals_by_call_queue"`
	BackgroundRefusals   uint64 `name:"overload_refusals_by_background_delay"`
	ShardBacklogRefusals uint64 `name:"overload_refusals_by_shard_backlog"`
}

// BatchCausePrefix starts the names of the counters that divide batches_sent by cause.
const BatchCausePrefix = "batches_for_"

// counterNames has the name of each field of Counters.
var counterNames = listCounterNames()

func listCounterNames() (names []string) {
	for field := range reflect.TypeFor[Counters]().Fields() {
		names = append(names, field.Tag.Get("name"))
	}
	return names
}

// ToMap returns the counters by name.
func (c *Counters) ToMap() map[string]uint64 {
	value := reflect.ValueOf(c).Elem()
	counters := make(map[string]uint64, value.NumField())
	for i, name := range counterNames {
		counters[name] = value.Field(i).Uint()
	}
	return counters
}
