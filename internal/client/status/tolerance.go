package status

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"

	"github.com/dalmoor-freight/qgraph/internal/base/placement"
	"github.com/dalmoor-freight/qgraph/internal/base/shardview"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// Tolerance says which further failures every shard would survive now. It counts only the voters that their
// leader reaches directly and that have caught up.
type Tolerance struct {
	// ServerCount and ZoneCount are how many may fail at once, whichever they are. Both are 0 while a shard is
	// unavailable, and ZoneCount is 0 if no server has a zone.
	ServerCount int `json:"server_count"`
	ZoneCount   int `json:"zone_count"`
	// CriticalServers and CriticalZones are those whose failure alone would stop shards that serve now.
	CriticalServers []FailureDomain `json:"critical_servers"`
	CriticalZones   []FailureDomain `json:"critical_zones"`
}

// FailureDomain is a server or a zone, and the number of shards that its failure would stop.
type FailureDomain struct {
	Name       string `json:"name"`
	ShardCount int    `json:"shard_count"`
}

func computeTolerance(layout *wire.Layout, shards []shardview.Shard) Tolerance {
	var tolerance Tolerance
	tolerance.ServerCount, tolerance.CriticalServers = rateFailureDomains(layout, shards, (*wire.ServerInfo).GetName)
	tolerance.ZoneCount, tolerance.CriticalZones = rateFailureDomains(layout, shards, (*wire.ServerInfo).GetZone)
	if !slices.ContainsFunc(layout.Servers, func(server *wire.ServerInfo) bool { return server.Zone != "" }) {
		tolerance.ZoneCount = 0
	}
	return tolerance
}

// rateFailureDomains returns how many domains may fail at once, and the domains whose failure stops a shard. A
// server for which getDomain returns "" is a domain of its own, and is not listed.
func rateFailureDomains(
	layout *wire.Layout, shards []shardview.Shard, getDomain func(*wire.ServerInfo) string,
) (failureCount int, critical []FailureDomain) {
	failureCount = int(layout.FaultTolerance)
	stoppedShardCounts := map[string]int{}
	for _, shard := range shards {
		if shard.Leader == 0 {
			failureCount = 0
		}
		isCritical := map[string]bool{}
		for _, quorum := range shard.ListQuorums() {
			voterCounts := map[string]int{}
			for _, id := range quorum.WorkingServers {
				voterCounts[getDomain(layout.FindServer(id))]++
			}
			domainSizes := slices.Repeat([]int{1}, voterCounts[""])
			delete(voterCounts, "")
			for domain, voterCount := range voterCounts {
				domainSizes = append(domainSizes, voterCount)
				if voterCount > quorum.CountSpareVoters() {
					isCritical[domain] = true
				}
			}
			failureCount = min(failureCount, countSurvivedFailures(domainSizes, quorum.CountSpareVoters()))
		}
		for domain := range isCritical {
			stoppedShardCounts[domain]++
		}
	}
	critical = []FailureDomain{}
	for _, domain := range slices.Sorted(maps.Keys(stoppedShardCounts)) {
		critical = append(critical, FailureDomain{domain, stoppedShardCounts[domain]})
	}
	return failureCount, critical
}

// countSurvivedFailures returns how many of the largest domains have at most spareCount voters together.
func countSurvivedFailures(domainSizes []int, spareCount int) (failureCount int) {
	slices.Sort(domainSizes)
	for _, size := range slices.Backward(domainSizes) {
		spareCount -= size
		if spareCount < 0 {
			break
		}
		failureCount++
	}
	return failureCount
}

// CheckCanStop returns nil if every shard would have a quorum and a complete change log without the named servers.
// r must come from Aggregate.
func (r *Report) CheckCanStop(names ...string) error {
	var stopped []uint32
	for _, name := range names {
		server, err := placement.FindServer(r.layout, name)
		if err != nil {
			return err
		}
		stopped = append(stopped, server.Id)
	}
	lostCount, incompleteCount := 0, 0
	for _, shard := range r.shards {
		if !shard.IsAvailableWithout(stopped...) {
			lostCount++
		} else if !shard.HasCompleteChangeLogWithout(stopped...) {
			incompleteCount++
		}
	}
	switch {
	case lostCount > 0:
		return fmt.Errorf("without %s, %d of %d shards would have no quorum; %d are degraded and %d unavailable now",
			strings.Join(names, ", "), lostCount, r.Shards.Total, r.Shards.Degraded, r.Shards.Unavailable)
	case incompleteCount > 0:
		return fmt.Errorf("without %s, %d of %d shards would have no complete change log; their other replicas are still copying it",
			strings.Join(names, ", "), incompleteCount, r.Shards.Total)
	}
	return nil
}

// FormatTolerance describes r.Tolerance in one or more complete lines.
func (r *Report) FormatTolerance() string {
	var text strings.Builder
	tolerance := r.Tolerance
	text.WriteString("survives now: ")
	if tolerance.ServerCount == 0 {
		text.WriteString("no further failure")
	} else {
		text.WriteString("the failure of any " + english.Plural(tolerance.ServerCount, "server", ""))
	}
	if tolerance.ZoneCount > 0 {
		text.WriteString(", or of any " + english.Plural(tolerance.ZoneCount, "zone", ""))
	}
	text.WriteString("\n")
	writeWarnings := func(kind string, domains []FailureDomain) {
		writeLines(&text, domains, func(domain FailureDomain) string {
			return fmt.Sprintf("warning: the failure of %s %s would stop %d of %d shards",
				kind, domain.Name, domain.ShardCount, r.Shards.Total)
		})
	}
	writeWarnings("zone", tolerance.CriticalZones)
	writeWarnings("server", tolerance.CriticalServers)
	return text.String()
}
