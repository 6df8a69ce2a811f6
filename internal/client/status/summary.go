package status

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"

	"github.com/dalmoor-freight/qgraph/internal/base/cmdline"
)

// Severity rates the state of a cluster.
type Severity string

// The severities.
const (
	SeverityOK       Severity = "ok"
	SeverityWarning  Severity = "warning"  // every shard serves, but with less redundancy than it should have
	SeverityCritical Severity = "critical" // some transactions are refused
)

// maxNamedServers keeps the summary of a large outage short.
const maxNamedServers = 6

// Summary answers an operator's first four questions, each in whole sentences.
type Summary struct {
	Severity  Severity `json:"severity"`
	State     string   `json:"state"`     // what is down
	Safety    string   `json:"safety"`    // whether committed data is safe
	Tolerance string   `json:"tolerance"` // how many more failures the cluster can take
	Action    string   `json:"action"`    // what to do; empty if nothing
	// LastResort describes `qgraph cluster forget`, while a server is down.
	LastResort string `json:"last_resort,omitempty"`
}

// FormatLine returns all but the last resort.
func (s Summary) FormatLine() string {
	return strings.TrimSpace(strings.Join([]string{s.State, s.Safety, s.Tolerance, s.Action}, " "))
}

func (r *Report) buildSummary() Summary {
	summary := Summary{Severity: SeverityWarning, State: r.describeState(), Safety: r.describeSafety(), Tolerance: r.describeTolerance(), Action: r.describeAction()}
	if r.Shards.Unavailable > r.Shards.Electing || r.Restoring || r.hasUnreadableShard() || len(r.Split) > 0 {
		summary.Severity = SeverityCritical
	} else if summary.Action == "" {
		summary.Severity = SeverityOK
	}
	if down, _ := r.listUnreachableServers(); len(down) > 0 {
		summary.LastResort = "Only if a server can never be started again, even with an empty data directory, run " + cmdline.FormatInline("cluster forget ID") + ". " +
			"That is final: the server can never return with its data."
	}
	if slices.ContainsFunc(r.Servers, func(server Server) bool { return server.IsForgetDeferred }) {
		summary.LastResort = "A request to forget a server waits until most servers, and most replicas of each shard, run. " +
			"If too many machines are gone for that, start each lost server on any machine, with its name, an empty data directory and `--join`."
	}
	return summary
}

func (r *Report) listServerNames(state ServerState) (names []string) {
	for _, server := range r.Servers {
		if server.State == state {
			names = append(names, server.ID)
		}
	}
	return names
}

// listUnreachableServers returns the names of those that do not answer, and of those whose certificate is refused.
func (r *Report) listUnreachableServers() (down, untrusted []string) {
	for _, server := range r.Servers {
		if r.hasInvalidCertificate[server.Number] {
			untrusted = append(untrusted, server.ID)
		} else if server.State == ServerUnreachable {
			down = append(down, server.ID)
		}
	}
	return down, untrusted
}

func formatNames(names []string) string {
	if len(names) > maxNamedServers {
		names = append(slices.Clone(names[:maxNamedServers-1]), fmt.Sprintf("%d more", len(names)-maxNamedServers+1))
	}
	return english.WordSeries(names, "and")
}

func (r *Report) describeState() string {
	memberCount := len(r.Servers) - len(r.listServerNames(ServerForgotten))
	var clauses []string
	addClause := func(names []string, description string) {
		if len(names) > 0 {
			clauses = append(clauses, fmt.Sprintf("%d of %d servers %s %s (%s)",
				len(names), memberCount, english.PluralWord(len(names), "is", "are"), description, formatNames(names)))
		}
	}
	down, untrusted := r.listUnreachableServers()
	addClause(down, "down")
	addClause(untrusted, "without a valid certificate")
	addClause(r.listServerNames(ServerPartitioned), "cut off")
	addClause(r.listServerNames(ServerStalled), "stalled on disk I/O")
	addClause(r.listServerNames(ServerRecovering), "catching up")
	if len(clauses) == 0 {
		clauses = append(clauses, fmt.Sprintf("%d of %d servers %s up", memberCount, memberCount, english.PluralWord(memberCount, "is", "are")))
	}
	switch servers := strings.Join(clauses, ", "); {
	case r.Shards.Unavailable > 0 && len(untrusted) > 0: // those servers keep their links, and may be leaders or voters
		return fmt.Sprintf("%s, and %d of %d shards are not known to serve.", servers, r.Shards.Unavailable, r.Shards.Total)
	case r.Shards.Unavailable > r.Shards.Electing:
		return fmt.Sprintf("%s, and %d of %d shards refuse transactions.", servers, r.Shards.Unavailable-r.Shards.Electing, r.Shards.Total)
	case len(r.Split) > 0:
		return fmt.Sprintf("%s, and the network is split into %d parts, so transactions that need several are refused.", servers, len(r.Split))
	case r.Restoring:
		return servers + ", but applications are refused until the restore has finished."
	case r.Role.Name != RolePrimary:
		return fmt.Sprintf("%s, but %s.", servers, r.Role.describeBriefly())
	case r.Shards.Electing > 0:
		return fmt.Sprintf("%s, and %d of %d shards are electing a leader.", servers, r.Shards.Electing, r.Shards.Total)
	default:
		return servers + ", and every shard serves."
	}
}

func (r *Report) hasUnreadableShard() bool {
	return slices.ContainsFunc(r.Shards.Problems, func(problem Problem) bool { return problem.isUnreadable })
}

func (r *Report) countShardsWithLostMajority() (count int) {
	for _, problem := range r.Shards.Problems {
		if problem.hasLostMajority {
			count += len(problem.Shards)
		}
	}
	return count
}

// describeSafety relies on every commit being on the disks of F+1 of its shard's replicas.
func (r *Report) describeSafety() string {
	switch lostCount := r.countShardsWithLostMajority(); {
	case lostCount > 0:
		return fmt.Sprintf("Committed data of %d of %d shards may be lost.", lostCount, r.Shards.Total)
	case r.hasUnreadableShard():
		return "Some committed data is damaged in every copy."
	case r.Shards.Unavailable == r.Shards.Electing:
		return "Committed data is safe."
	case r.FaultTolerance == 0:
		return "Committed data is safe unless a server has lost its disk."
	default:
		return fmt.Sprintf("Committed data is safe unless %d or more servers have lost their disks.", r.FaultTolerance+1)
	}
}

func (r *Report) describeTolerance() string {
	if r.Shards.Electing > 0 && r.Shards.Unavailable == r.Shards.Electing {
		return "Stop no server until that has ended."
	}
	if r.Tolerance.ServerCount == 0 {
		return "The cluster can take no further failure."
	}
	text := "The cluster can take " + english.Plural(r.Tolerance.ServerCount, "more server failure", "")
	if r.Tolerance.ZoneCount > 0 {
		text += ", or the loss of " + english.Plural(r.Tolerance.ZoneCount, "zone", "")
	}
	return text + "."
}

func (r *Report) describeAction() string {
	down, untrusted := r.listUnreachableServers()
	partitioned, stalled := r.listServerNames(ServerPartitioned), r.listServerNames(ServerStalled)
	switch {
	case len(down) > 0:
		return fmt.Sprintf("Start or reconnect %s.", formatNames(down))
	case len(untrusted) > 0:
		return fmt.Sprintf(certificateRemedy, formatNames(untrusted))
	case len(r.Split) > 0:
		var parts []string
		for _, part := range r.Split {
			parts = append(parts, "("+formatNames(part)+")")
		}
		return fmt.Sprintf("Repair the network between %s.", english.WordSeries(parts, "and"))
	case len(partitioned) > 0:
		return fmt.Sprintf("Repair the network to %s.", formatNames(partitioned))
	case len(stalled) > 0:
		return fmt.Sprintf(stalledDiskRemedy, formatNames(stalled))
	case r.Restoring:
		return "If the restore command was interrupted, run it again."
	case r.countShardsWithLostMajority() > 0:
		return r.describeLostMajority()
	case len(r.Shards.Problems) > 0:
		return r.Shards.Problems[0].Remedy
	case r.Role.describeAction() != "":
		return r.Role.describeAction()
	case len(r.listServerNames(ServerRecovering)) > 0:
		return fmt.Sprintf("Wait for %s.", formatNames(r.listServerNames(ServerRecovering)))
	case !r.Ready:
		return "Wait until the shards have finished changing their leaders and voters."
	case len(r.Tolerance.CriticalZones) > 0:
		return fmt.Sprintf("Add servers in other zones: the failure of zone %s would stop shards.", r.Tolerance.CriticalZones[0].Name)
	case r.Rebalancing.Obstacle != "":
		return fmt.Sprintf("Rebalancing is blocked: %s.", strings.TrimSuffix(r.Rebalancing.Obstacle, "."))
	}
	return ""
}
