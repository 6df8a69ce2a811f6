package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Split is a period in which the servers of Part and the others exchange no message, while clients reach them all.
type Split struct {
	Interval
	Part []string
}

// plannedSplit is a Split that the user injects.
type plannedSplit struct {
	start, end time.Time
	part       []string
}

func parsePlannedSplit(text string) (plannedSplit, error) {
	fields := strings.Split(text, ",")
	if len(fields) < 3 {
		return plannedSplit{}, errors.New("expected two times and at least one server, separated by commas")
	}
	start, startError := time.Parse(time.RFC3339, fields[0])
	end, endError := time.Parse(time.RFC3339, fields[1])
	return plannedSplit{start, end, fields[2:]}, errors.Join(startError, endError)
}

func (r *Record) addPlannedSplits(splits []plannedSplit) {
	for _, split := range splits {
		r.Splits = append(r.Splits, Split{Interval{split.start.Sub(r.StartTime), split.end.Sub(r.StartTime)}, split.part})
	}
}

// areSeparated reports whether the majorities of shards are in different parts at that time, so that no server can
// coordinate a transaction on all of them.
func (r *Record) areSeparated(shards []int, at time.Duration) bool {
	return slices.ContainsFunc(r.Splits, func(split Split) bool {
		if at < split.Start || at > split.End {
			return false
		}
		return slices.ContainsFunc(shards, func(shard int) bool {
			return shard == anyShard || r.hasMajority(split.Part, shard) != r.hasMajority(split.Part, shards[0])
		})
	})
}

func (r *Record) isSplitThroughout(period Interval) bool {
	return slices.ContainsFunc(r.Splits, func(split Split) bool { return split.Start <= period.Start && period.End <= split.End })
}

func (r *Record) hasMajority(servers []string, shard int) bool {
	replicaCount := 0
	for _, server := range servers {
		if r.Replicas[shard][server] {
			replicaCount++
		}
	}
	return replicaCount > r.FaultTolerance
}

// recordReplicaSet records the replicas of the shard of key. Whether a shard ought to be available is never taken
// from the cluster's reports.
func (a *auditor) recordReplicaSet(key string) error {
	output, err := runQgraph(a.lifetime, a.options, "locate", "--json", key)
	if err != nil {
		return err
	}
	var location struct {
		Shard    int
		Replicas []string
	}
	if err := json.Unmarshal(output, &location); err != nil {
		return err
	}
	a.record.update(func() {
		a.record.Replicas[location.Shard] = map[string]bool{}
		for _, server := range location.Replicas {
			a.record.Replicas[location.Shard][server] = true
		}
	})
	return nil
}

// splitServers cuts the links between s and the other half of c.Servers.
func splitServers(ctx context.Context, c *localCluster, s *localServer) error {
	own, other := c.Servers[:len(c.Servers)/2], c.Servers[len(c.Servers)/2:]
	if s == own[0] {
		split := Split{Interval: Interval{Start: c.record.getTime()}}
		for _, server := range own {
			split.Part = append(split.Part, server.ID)
		}
		c.record.Splits = append(c.record.Splits, split)
	}
	if slices.Contains(other, s) {
		other = own
	}
	var numbers []int
	for _, server := range other {
		number, err := strconv.Atoi(strings.TrimPrefix(server.ID, "s"))
		if err != nil {
			return fmt.Errorf("server name %q is not sNUMBER", server.ID)
		}
		numbers = append(numbers, number)
	}
	return setNetworkFaults(func([]int) jsonObject { return jsonObject{"drop_to": numbers, "drop_from": numbers} })(ctx, c, s)
}

func healSplit(ctx context.Context, c *localCluster, s *localServer) error {
	err := healNetwork(ctx, c, s)
	c.record.Splits[len(c.record.Splits)-1].End = c.record.getTime()
	return err
}
