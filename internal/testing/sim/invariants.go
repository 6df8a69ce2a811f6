package sim

import (
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/storage"
)

// proposals is what one leader has sent and not yet declared chosen.
type proposals struct {
	round     uint64
	lastIndex uint64
	entries   []proposal
}

type proposal struct{ index, hash uint64 }

// checkChosenEntries fails the run as soon as two leaders declare different entries chosen at one
// index (S1), which is long before a client could notice.
func (s *simulation) checkChosenEntries(sender *process, messages *wire.Messages) {
	for _, accept := range messages.Accepts {
		p, chosen := &sender.proposals[accept.Shard], s.logs[accept.Shard].chosenHashes
		if p.round != accept.Round {
			*p = proposals{round: accept.Round}
		}
		for i, entry := range accept.Entries {
			if index := accept.PreviousIndex + 1 + uint64(i); index > p.lastIndex {
				p.entries, p.lastIndex = append(p.entries, proposal{index, xxhash.Sum64(entry)}), index
			}
		}
		for ; len(p.entries) > 0 && p.entries[0].index <= accept.ChosenIndex; p.entries = p.entries[1:] {
			entry := p.entries[0]
			if hash, found := chosen[entry.index]; found && hash != entry.hash {
				s.failf("%v chose a second entry at index %d of shard %d", sender, entry.index, accept.Shard)
			}
			chosen[entry.index] = entry.hash
		}
	}
}

// checkConvergence returns nil if every server that is not forgotten is ready, has the layout's
// replicas and no others, and has no pending attempt.
func (s *simulation) checkConvergence() error {
	for _, v := range s.servers {
		if s.layout.IsRemoved(v.id) {
			continue
		}
		if len(v.processes) != 1 {
			return fmt.Errorf("server %d has %d processes", v.id, len(v.processes))
		}
		if err := s.checkStatus(v.processes[0].getStatus()); err != nil {
			return fmt.Errorf("%v: %w", v.processes[0], err)
		}
	}
	return nil
}

func (s *simulation) checkStatus(status *wire.NodeStatus) error {
	switch {
	case status.LayoutVersion != s.layout.Version:
		return fmt.Errorf("has layout %d, expected %d", status.LayoutVersion, s.layout.Version)
	case !status.Ready:
		return fmt.Errorf("is not ready")
	case status.PendingAttemptCount > 0:
		return fmt.Errorf("has %d pending attempts", status.PendingAttemptCount)
	case int(status.RoutableShardCount) != s.config.shardCount:
		return fmt.Errorf("has routes to %d shards, expected %d", status.RoutableShardCount, s.config.shardCount)
	}
	for _, replica := range status.Replicas {
		desired := s.layout.Shards[replica.Shard].Servers
		isRemoved := func(voter *wire.Voter) bool { return !slices.Contains(desired, voter.Server) }
		if replica.IsDamaged {
			return fmt.Errorf("has a damaged replica of shard %d", replica.Shard)
		}
		if !slices.Contains(desired, status.Server) {
			return fmt.Errorf("still has a replica of shard %d", replica.Shard)
		}
		if slices.ContainsFunc(replica.Configuration.Voters, isRemoved) {
			return fmt.Errorf("shard %d has voters %v, expected servers %v", replica.Shard, replica.Configuration.Voters, desired)
		}
	}
	return nil
}

// checkIdle finds table rows that outlive their work.
func (s *simulation) checkIdle() error {
	for p := range s.allProcesses {
		gauges := p.getStatus().Gauges
		for _, name := range []string{"attempts_in_progress", "requests_in_progress", "waiting_requests", "outgoing_transfers"} {
			if gauges[name] > 0 && !s.layout.IsRemoved(p.server.id) {
				return fmt.Errorf("%v has %s = %d", p, name, gauges[name])
			}
		}
	}
	return nil
}

// checkReplicasAgree waits until checkpoints have written every replica's items, and they are equal.
func (s *simulation) checkReplicasAgree() {
	s.waitUntil("equal replicas", livenessTimeout, func() error {
		for p := range s.allProcesses {
			p.adjustClock(s.config.limits.CheckpointInterval, 1)
		}
		for shard := range s.layout.Shards {
			if err := s.compareReplicas(uint32(shard)); err != nil {
				return err
			}
		}
		return nil
	})
}

// compareReplicas also expects that no other server, and no older generation, has items of shard.
func (s *simulation) compareReplicas(shard uint32) error {
	servers := s.layout.Shards[shard].Servers
	firstItems := listItems(s.getServer(servers[0]).disk.store, shard)
	for _, v := range s.servers {
		expected := firstItems
		if !slices.Contains(servers, v.id) {
			expected = nil
		}
		if items := listItems(v.disk.store, shard); !slices.Equal(items, expected) && !s.layout.IsRemoved(v.id) {
			index := 0
			for index < min(len(items), len(expected)) && items[index] == expected[index] {
				index++
			}
			return fmt.Errorf("server %d stores %q for shard %d, expected %q as on server %d",
				v.id, items[index:min(index+1, len(items))], shard, expected[index:min(index+1, len(expected))], servers[0])
		}
	}
	return nil
}

// listItems returns the stored keys and values of shard, without the generation.
func listItems(store *memoryStore, shard uint32) (items []string) {
	start, end := storage.EncodePartitionPrefix(shard, 0), storage.EncodePartitionPrefix(shard+1, 0)
	store.items.AscendRange(storage.Mutation{Key: start}, storage.Mutation{Key: end}, func(item storage.Mutation) bool {
		items = append(items, string(item.Key[len(start):])+"="+string(item.Value))
		return true
	})
	return items
}
