package main

import (
	"fmt"
	"slices"
	"time"
)

// These limits are multiples of the stall limit.
const (
	starvationFactor = 2  // for any transaction on hot objects, and for the lag of a watch
	catchUpFactor    = 12 // for a server to vote in all its shards again
)

// anyShard stands for a replica set of all servers. Objects move, so most transactions may touch any shard.
const anyShard = -1

// checkProgress judges the Go clients' calls with the full timeout, and the long watches. While at most F servers
// are down, no call fails and none starves, whatever its kind.
func (c *checker) checkProgress(stallLimit time.Duration) {
	samples := c.record.listExcusedSamples(anyShard)
	isExcused := func(at time.Duration) bool {
		return samples[min(at, c.record.LoadEnd)/sampleInterval] || c.record.areSeparated([]int{anyShard}, at)
	}
	var slowest *Transaction
	var longest time.Duration
	for _, t := range c.record.Transactions {
		if t.Timeout != callTimeout || t.Shards != nil {
			continue
		}
		if _, wasExcused := measureHealthyTime(Interval{max(0, t.Start-stallLimit), t.End}, isExcused); wasExcused {
			continue
		}
		c.checkCount[promiseNoStarvation]++
		c.checkCount[promiseNoErrors]++
		if t.End-t.Start > longest {
			slowest, longest = t, t.End-t.Start
		}
		if t.End-t.Start > starvationFactor*stallLimit {
			c.addViolation(promiseNoStarvation, "%v took %v and %d runs", t, t.End-t.Start, t.RunCount)
		} else if slices.Contains([]Outcome{outcomeRefused, outcomeTimeout, outcomePending}, t.Outcome) {
			c.addViolation(promiseNoErrors, "%v", t)
		}
	}
	c.notes = append(c.notes, fmt.Sprintf("slowest call with at most F servers down: %v, %v", longest, slowest))
	for _, s := range c.record.Snapshots {
		c.checkWatchLag(s, starvationFactor*stallLimit, isExcused)
	}
}

// checkWatchLag checks that each state of s was replaced within limit of the commit that outdated it.
func (c *checker) checkWatchLag(s *Snapshots, limit time.Duration, isExcused func(time.Duration) bool) {
	for index := 1; index < len(s.Times); index++ {
		for _, read := range s.States[index-1] {
			successor := c.successors[itemVersion{read.Item, read.Version}]
			if successor == nil || s.Times[index]-successor.getOutcomeTime() <= limit {
				continue
			}
			outdated := Interval{successor.getOutcomeTime(), s.Times[index]}
			if lag, _ := measureHealthyTime(outdated, isExcused); lag > limit {
				c.addViolation(promiseNoStarvation, "%s lacked %v until %v", s.formatName(), successor, outdated.End)
				return
			}
		}
	}
}

// checkCatchUp checks that no server stays unhealthy while all answer and no known fault lasts.
func (c *checker) checkCatchUp(stallLimit time.Duration) {
	isExcused := func(at time.Duration) bool {
		now := Interval{at, at}
		return now.overlapsAny(c.record.FaultPeriods) || now.overlapsAnyServer(c.record.Outages)
	}
	var longest time.Duration
	for server, periods := range c.record.Unhealthy {
		for _, period := range periods {
			c.checkCount[promiseCatchUp]++
			duration, _ := measureHealthyTime(period, isExcused)
			if longest = max(longest, duration); duration > catchUpFactor*stallLimit {
				c.addViolation(promiseCatchUp, "/healthz of %s failed from %v to %v", server, period.Start, period.End)
			}
		}
	}
	if c.record.VerifyError != "" {
		c.addViolation(promiseCatchUp, "%s", c.record.VerifyError)
	}
	c.notes = append(c.notes, fmt.Sprint("slowest catch-up: ", longest))
}
