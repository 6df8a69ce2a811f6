package status

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/dalmoor-freight/qgraph/internal/base/shardview"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// ServerState is the condition of one server.
type ServerState string

// The server states.
const (
	ServerReady       ServerState = "ready"       // votes in all its shards, and each has a leader
	ServerWaiting     ServerState = "waiting"     // is healthy, but some of its shards lack a leader or change their voters
	ServerRecovering  ServerState = "recovering"  // answers, but does not vote in all its shards
	ServerStalled     ServerState = "stalled"     // answers, but its disk delays every acknowledgement for seconds
	ServerPartitioned ServerState = "partitioned" // answers, but the leaders of its shards cannot reach it
	ServerUnreachable ServerState = "unreachable" // does not answer
	ServerForgotten   ServerState = "forgotten"   // declared lost for good
)

// Report is the state of a cluster. It is the output of `qgraph status --json`.
type Report struct {
	ClusterID      string      `json:"cluster_id"`
	LayoutVersion  uint64      `json:"layout_version"`
	ClusterVersion uint32      `json:"cluster_version"`
	Restoring      bool        `json:"restoring"`         // a restore is unfinished, so applications are refused
	CopyOf         string      `json:"copy_of,omitempty"` // the ID of the cluster whose backup was restored, until a promotion
	Role           ClusterRole `json:"role"`
	FaultTolerance uint32      `json:"fault_tolerance"`
	PreferredZones []string    `json:"preferred_zones,omitempty"`
	Ready          bool        `json:"ready"` // every shard has a leader and every server is ready
	Summary        Summary     `json:"summary"`
	Servers        []Server    `json:"servers"`
	// Split has the servers of each part of the network, if several parts have shards that serve.
	Split         [][]string        `json:"split,omitempty"`
	Shards        Shards            `json:"shards"`
	Tolerance     Tolerance         `json:"tolerance"`
	Pending       Pending           `json:"pending"`
	Rebalancing   Rebalancing       `json:"rebalancing"`
	Placement     Placement         `json:"placement"`
	Loads         []PrincipalLoad   `json:"load_by_principal"`
	Changes       *Changes          `json:"changes"`        // nil unless the change feed is enabled
	IndexWarnings map[string]string `json:"index_warnings"` // by the name of the index
	HotKeys       []string          `json:"hot_keys"`
	Conflicts     []Conflict        `json:"conflicts"`
	Refusals      Refusals          `json:"refusals"`
	// LatencyBoundsMs holds the upper bound of each histogram bucket.
	LatencyBoundsMs []float64 `json:"latency_bounds_ms"`

	layout                *wire.Layout
	shards                []shardview.Shard
	partitioned           map[uint32]bool // by server ID
	hasInvalidCertificate map[uint32]bool // likewise
}

// Server is one server's row of a Report.
type Server struct {
	ID               string            `json:"id"` // the name, which commands take
	Number           uint32            `json:"number"`
	Address          string            `json:"address"`
	HTTPAddress      string            `json:"http_address"`
	Zone             string            `json:"zone"`
	Version          uint32            `json:"version,omitempty"`           // the highest cluster version that its binary understands
	DirectoryVersion uint32            `json:"directory_version,omitempty"` // an older binary refuses its data directory
	Release          string            `json:"release,omitempty"`
	State            ServerState       `json:"state"`
	Error            string            `json:"error,omitempty"`
	Draining         bool              `json:"draining"`
	Degraded         bool              `json:"degraded"` // slow, stopping or loading functions: takes no leadership
	ReplicaCount     int               `json:"replica_count"`
	LeaderCount      int               `json:"leader_count"`
	Suspects         []string          `json:"suspects,omitempty"`           // servers that this one cannot reach
	Relayed          []string          `json:"relayed,omitempty"`            // servers that it reaches only through others
	IsForgetDeferred bool              `json:"is_forget_deferred,omitempty"` // it is forgotten once enough servers run
	Counters         map[string]uint64 `json:"counters,omitempty"`
	Gauges           map[string]uint64 `json:"gauges,omitempty"`
	// CommitLatencyCounts counts commits by bucket of Report.LatencyBoundsMs, and then the slower ones.
	CommitLatencyCounts []uint64 `json:"commit_latency_counts,omitempty"`
}

// Pending summarizes the attempts that have been undecided for over a second.
type Pending struct {
	// AttemptCount is the sum over the servers, so an attempt counts once per participant that reports it.
	AttemptCount      uint64           `json:"attempt_count"`
	LockedObjectCount uint64           `json:"locked_object_count"`
	Attempts          []PendingAttempt `json:"attempts"` // a sample, oldest first
}

// PendingAttempt is an attempt whose outcome is unknown.
type PendingAttempt struct {
	ID           string   `json:"id"`
	AgeMs        uint64   `json:"age_ms"`
	Participants []uint32 `json:"participants"`
	BlockedBy    []uint32 `json:"blocked_by"` // the participants that are unavailable
}

const maxPendingSample = 100

// Aggregate builds a Report from the answers of layout's servers, keyed by server ID.
func Aggregate(layout *wire.Layout, answers map[uint32]Answer) *Report {
	report := &Report{
		PreferredZones: layout.PreferredZones,
		ClusterID:      fmt.Sprintf("%016x", layout.ClusterId),
		LayoutVersion:  layout.Version,
		ClusterVersion: max(layout.ClusterVersion, wire.Version1),
		Restoring:      layout.IsRestoring(),
		Role:           summarizeRole(layout, answers),
		FaultTolerance: layout.FaultTolerance,
		HotKeys:        []string{},
		IndexWarnings:  map[string]string{},
	}
	if layout.IsUnpromotedCopy() {
		report.CopyOf = fmt.Sprintf("%016x", layout.AncestorClusterIds[0])
	}
	for _, bound := range wire.LatencyBounds {
		report.LatencyBoundsMs = append(report.LatencyBoundsMs, float64(bound.Microseconds())/1000)
	}
	statuses := shardview.Statuses{}
	var deferred []uint32
	report.hasInvalidCertificate = map[uint32]bool{}
	for id, answer := range answers {
		statuses[id] = answer.Status
		_, report.hasInvalidCertificate[id] = errors.AsType[*tls.CertificateVerificationError](answer.Err)
		deferred = append(deferred, answer.DeferredForgets...)
	}
	report.layout, report.shards = layout, shardview.Collect(layout, statuses)
	report.partitioned = shardview.FindPartitionedServers(report.shards)
	for _, part := range shardview.FindSplit(report.shards) {
		report.Split = append(report.Split, getServerNames(layout, part))
	}
	for _, info := range layout.Servers {
		isPartitioned := report.partitioned[info.Id] && !answers[info.Id].Status.IsConnecting()
		server := describeServer(layout, info, answers[info.Id], isPartitioned)
		if server.State == ServerReady && report.lacksReplica(answers[info.Id].Status) {
			server.State = ServerRecovering
		} else if server.State == ServerRecovering && report.isWaiting(answers[info.Id].Status) {
			server.State = ServerWaiting
		}
		server.IsForgetDeferred = server.State == ServerUnreachable && slices.Contains(deferred, info.Id)
		report.Servers = append(report.Servers, server)
		report.HotKeys = append(report.HotKeys, answers[info.Id].Status.GetHotKeys()...)
		maps.Copy(report.IndexWarnings, answers[info.Id].Status.GetIndexWarnings())
	}
	slices.Sort(report.HotKeys)
	report.HotKeys = slices.DeleteFunc(slices.Compact(report.HotKeys), isSystemKey)
	report.Shards = report.summarizeShards(answers)
	report.Rebalancing = report.summarizeRebalancing(answers)
	report.Tolerance = computeTolerance(layout, report.shards)
	report.Pending = summarizePending(answers, report.shards)
	report.Placement = summarizePlacement(report.Servers)
	report.Loads = summarizeLoads(answers)
	report.Conflicts, report.Refusals = summarizeConflicts(answers), countRefusals(report.Servers)
	report.Changes = summarizeChanges(layout, answers)
	report.Ready = report.CheckReady() == nil
	report.Summary = report.buildSummary()
	return report
}

// lacksReplica reports whether a shard has another process of a server as a voter. The server's own status does not show
// that if the layout moves the shard away from it, or if a clone has replaced it.
func (r *Report) lacksReplica(status *wire.NodeStatus) bool {
	isEarlierProcess := func(voter *wire.Voter) bool {
		return voter.Server == status.Server && voter.Incarnation != status.Incarnation
	}
	return slices.ContainsFunc(r.shards, func(shard shardview.Shard) bool {
		return slices.ContainsFunc(shard.ListVoters(), isEarlierProcess)
	})
}

// isWaiting reports whether a server votes in all its shards, and some of them lack a leader or replace another voter.
func (r *Report) isWaiting(status *wire.NodeStatus) (hasUnsettledShard bool) {
	isSelf := func(voter *wire.Voter) bool {
		return voter.Server == status.Server && voter.Incarnation == status.Incarnation
	}
	for _, shard := range r.shards {
		if !slices.Contains(shard.Desired, status.Server) {
			continue
		}
		replica := shard.FindReplica(status.Server)
		voters, outgoing := replica.GetConfiguration().GetVoters(), replica.GetConfiguration().GetOutgoing()
		isInChange := slices.ContainsFunc(voters, isSelf) && (slices.ContainsFunc(outgoing, isSelf) || len(outgoing) == 0 && !replica.ConfigurationChosen)
		if !replica.GetIsVoter() && !isInChange {
			return false
		}
		hasUnsettledShard = hasUnsettledShard || !replica.IsVoter || replica.Leader == 0 || shard.Leader == 0
	}
	return hasUnsettledShard
}

// CheckReady returns nil if every shard has a leader and every server that is not forgotten is
// ready, and otherwise an error that says what is missing.
func (r *Report) CheckReady() error {
	var missing []string
	for _, server := range r.Servers {
		if server.State != ServerReady && server.State != ServerForgotten {
			missing = append(missing, fmt.Sprintf("%s is %s", server.ID, server.State))
		}
	}
	if r.Shards.Unavailable > 0 {
		missing = append(missing, fmt.Sprintf("%d of %d shards have no leader or no quorum", r.Shards.Unavailable, r.Shards.Total))
	}
	if len(missing) > 0 {
		return fmt.Errorf("the cluster is not ready: %s", strings.Join(missing, ", "))
	}
	return nil
}

func describeServer(layout *wire.Layout, info *wire.ServerInfo, answer Answer, isPartitioned bool) Server {
	status := answer.Status
	server := Server{
		ID: info.Name, Number: info.Id, Address: info.Address, HTTPAddress: info.HttpAddress, Zone: info.Zone,
		Draining: info.Draining, Degraded: status.GetDegraded(), ReplicaCount: len(status.GetReplicas()),
		Suspects: getServerNames(layout, status.GetSuspectedServers()),
		Relayed:  getServerNames(layout, status.GetRelayedServers()),
		Counters: status.GetCounters(), Gauges: status.GetGauges(), CommitLatencyCounts: status.GetCommitLatencyCounts(),
	}
	switch {
	case layout.IsForgotten(info.Id):
		server.State = ServerForgotten
	case status == nil:
		server.State = ServerUnreachable
	case isPartitioned:
		server.State = ServerPartitioned
	case status.GetDiskStallTime() != 0:
		server.State = ServerStalled
	case status.Ready:
		server.State = ServerReady
	default:
		server.State = ServerRecovering
	}
	if status != nil {
		server.DirectoryVersion = status.DirectoryVersion
		server.Version, server.Release = max(status.BinaryVersion, wire.Version1), status.Release
	}
	if answer.Err != nil {
		server.Error = answer.Err.Error()
	}
	for _, replica := range status.GetReplicas() {
		if replica.IsLeader {
			server.LeaderCount++
		}
	}
	return server
}

func getServerNames(layout *wire.Layout, ids []uint32) []string {
	names := make([]string, len(ids))
	for index, id := range ids {
		names[index] = cmp.Or(layout.FindServer(id).GetName(), fmt.Sprintf("#%d", id))
	}
	return names
}

func summarizePending(answers map[uint32]Answer, shards []shardview.Shard) Pending {
	pending := Pending{Attempts: []PendingAttempt{}}
	oldest := map[wire.AttemptID]*wire.PendingAttempt{}
	nonces := map[wire.AttemptID]uint64{} // by redacted ID; only the retaining shard reports the whole nonce
	for _, answer := range answers {
		pending.AttemptCount += answer.Status.GetPendingAttemptCount()
		pending.LockedObjectCount += answer.Status.GetPendingLockedObjectCount()
		for _, attempt := range answer.Status.GetPendingAttempts() {
			id := wire.AttemptID{Time: attempt.AttemptTime, Nonce: attempt.AttemptNonce}.Redact()
			nonces[id] = max(nonces[id], attempt.AttemptNonce)
			if attempt.AgeMs >= oldest[id].GetAgeMs() {
				oldest[id] = attempt
			}
		}
	}
	for id, attempt := range oldest {
		blockedBy := slices.DeleteFunc(append([]uint32{}, attempt.Participants...), func(shard uint32) bool {
			return int(shard) >= len(shards) || shards[shard].IsServing()
		})
		id.Nonce = nonces[id]
		pending.Attempts = append(pending.Attempts, PendingAttempt{id.String(), attempt.AgeMs, attempt.Participants, blockedBy})
	}
	slices.SortFunc(pending.Attempts, func(a, b PendingAttempt) int {
		return cmp.Or(cmp.Compare(b.AgeMs, a.AgeMs), cmp.Compare(a.ID, b.ID))
	})
	pending.Attempts = pending.Attempts[:min(len(pending.Attempts), maxPendingSample)]
	return pending
}
