package sim

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/storage"
	"github.com/dalmoor-freight/qgraph/internal/testing/footprint"
)

// selfLimitedTables starts the names of the tables that may stay large on an idle server, because they have a limit
// of their own: caches and reused messages.
var selfLimitedTables = []string{
	"hashtable.Table[uint64,github.com/dalmoor-freight/qgraph/internal/protocol/affinity.usage].",
	"hashtable.Table[uint64,uint32].", // of relocation.Cache
	"hashtable.Table[uint32,github.com/dalmoor-freight/qgraph/internal/protocol/subscription.cachedCopy].",
	"hashtable.Table[struct {},github.com/dalmoor-freight/qgraph/internal/storage.location].", "storage.arena.", "storage.Cache.segmentOwners",
	"index.Index.partitionPrefixes", "paxos.member.inherited",
	"btree.", "inheritance.", "paxos.shardLog.entries",
	"versions.Budget.", "versions.Ranges.", "wire.",
}

// checkMemoryIsReleased disconnects the clients and moves the clocks past every retention period. The servers must
// then drop all that they have kept per transaction, request or client.
func (s *simulation) checkMemoryIsReleased() {
	const clockStep = 4 * time.Second // longer than any CheckpointInterval
	if !s.config.checksMemory {
		return
	}
	members := s.drawMembers()
	s.waitUntil("the release of memory", livenessTimeout, func() error {
		s.disconnectClients()
		// Each step ends every election timeout, so an election that is slower than pollInterval would never finish.
		if !slices.ContainsFunc(members, func(v *server) bool { return !v.processes[0].getStatus().Ready }) {
			for p := range s.allProcesses {
				p.adjustClock(clockStep, 1)
			}
		}
		for _, v := range members {
			if err := s.checkGauges(v.processes[0]); err != nil {
				return err
			}
			if err := s.checkRecordsAreDeleted(v); err != nil {
				return err
			}
		}
		return s.checkTableSizes(members[0].processes[0]) // reflection is too slow for all servers
	})
}

func (s *simulation) disconnectClients() {
	for p := range s.allProcesses {
		for _, c := range p.connections {
			if c != nil {
				c.Close()
			}
		}
	}
}

func (s *simulation) checkGauges(p *process) error {
	openConnections := slices.DeleteFunc(slices.Clone(p.connections), func(c *connection) bool { return c == nil })
	limits := map[string]int{
		"sessions": len(openConnections), "watches": 0, "live_query_bytes": 0, "snapshots": 0, "queued_moves": 0, "hot_objects": 0, "large_commit_bytes": 0,
		"cache_bytes": s.config.limits.CacheBytes, "retained_log_bytes": s.config.limits.LogBytes,
	}
	gauges := p.getStatus().Gauges
	for _, name := range slices.Sorted(maps.Keys(limits)) {
		if value, found := gauges[name]; !found || value > uint64(limits[name]) {
			return fmt.Errorf("%v has the gauges %v, expected %s of at most %d", p, gauges, name, limits[name])
		}
	}
	return nil
}

func (s *simulation) checkRecordsAreDeleted(v *server) error {
	for shard := range uint32(s.config.shardCount) {
		for _, item := range listItems(v.disk.store, shard) {
			if storage.ColumnFamily(item[0]) == storage.Records {
				return fmt.Errorf("server %d stores the outcome record %q of shard %d past its retention",
					v.id, item, shard)
			}
		}
	}
	return nil
}

// checkTableSizes returns an error if any map or slice of p has more elements than the size of the cluster explains.
func (s *simulation) checkTableSizes(p *process) error {
	limit := 8 + 2*len(s.servers) + s.config.shardCount
	sizes := footprint.CountElements(p.node, func(target reflect.Type) bool {
		path := target.PkgPath()
		return path == reflect.TypeFor[process]().PkgPath() || strings.HasPrefix(path, "google.golang.org/protobuf")
	})
	for _, field := range slices.Sorted(maps.Keys(sizes)) {
		isSelfLimited := slices.ContainsFunc(selfLimitedTables, func(prefix string) bool {
			return strings.HasPrefix(field, prefix)
		})
		if sizes[field] > limit && !isSelfLimited {
			return fmt.Errorf("%s of the idle %v has %d elements, expected at most %d", field, p, sizes[field], limit)
		}
	}
	return nil
}
