package shardview

import (
	"maps"
	"slices"
)

// FindSplit returns the parts, each with ascending server IDs, into which the network divides the servers that answer. It returns
// nil unless at least two parts have a shard that serves. A transaction on shards of different parts cannot commit.
func FindSplit(shards []Shard) (parts [][]uint32) {
	if len(shards) == 0 {
		return nil
	}
	statuses := shards[0].statuses
	isCut := func(a, b uint32) bool {
		isSuspected := slices.Contains(statuses[a].SuspectedServers, b) || slices.Contains(statuses[b].SuspectedServers, a)
		return isSuspected && !statuses[a].IsConnecting() && !statuses[b].IsConnecting()
	}
	for _, server := range slices.Sorted(maps.Keys(statuses)) {
		if statuses[server] != nil {
			parts = append(parts, []uint32{server})
		}
	}
	if servers := slices.Concat(parts...); !hasPair(servers, servers, isCut) {
		return nil
	}
	// Most servers do not monitor each other, so the absence of a suspicion proves a link only between a leader and its followers.
	isLinked := map[[2]uint32]bool{}
	for _, shard := range shards {
		for _, holder := range shard.Holders {
			if shard.Leader != 0 && shard.FindReplica(holder).Leader == shard.Leader && !isCut(shard.Leader, holder) {
				isLinked[[2]uint32{shard.Leader, holder}], isLinked[[2]uint32{holder, shard.Leader}] = true, true
			}
		}
	}
	parts = mergeParts(parts, func(a, b []uint32) bool {
		return hasPair(a, b, func(x, y uint32) bool { return isLinked[[2]uint32{x, y}] })
	})
	parts = mergeParts(parts, func(a, b []uint32) bool { return !hasPair(a, b, isCut) })
	servingCount := 0
	for _, part := range parts {
		if slices.ContainsFunc(shards, func(s Shard) bool { return slices.Contains(part, s.Leader) && s.IsServing() }) {
			servingCount++
		}
	}
	if servingCount < 2 {
		return nil
	}
	return parts
}

// mergeParts merges pairs of parts for as long as isConnected accepts one.
func mergeParts(parts [][]uint32, isConnected func(a, b []uint32) bool) [][]uint32 {
	for i := 0; i < len(parts); i++ {
		for j := i + 1; j < len(parts); j++ {
			if isConnected(parts[i], parts[j]) {
				parts[i] = append(parts[i], parts[j]...)
				parts, j = slices.Delete(parts, j, j+1), i
			}
		}
		slices.Sort(parts[i])
	}
	return parts
}

func hasPair(a, b []uint32, isSelected func(x, y uint32) bool) bool {
	return slices.ContainsFunc(a, func(x uint32) bool {
		return slices.ContainsFunc(b, func(y uint32) bool { return isSelected(x, y) })
	})
}
