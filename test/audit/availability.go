package main

import (
	"fmt"
	"slices"
	"time"
)

// sampleInterval is the resolution of the availability check.
const sampleInterval = 20 * time.Millisecond

// listExcusedSamples returns, for each sample of the run, whether shard may be unavailable. That starts
// when more than F of its replicas are down. Unless that took a clean stop, it ends only when all are up, because
// a server does not vote after a crash.
func (r *Record) listExcusedSamples(shard int) []bool {
	isExcused := make([]bool, r.LoadEnd/sampleInterval+1)
	hasLostMajority := false
	for sample := range isExcused {
		now, downReplicaCount, cleanCount := time.Duration(sample)*sampleInterval, 0, 0
		for server, outages := range r.Outages {
			index := slices.IndexFunc(outages, func(outage Interval) bool { return outage.Start <= now && now <= outage.End })
			if index < 0 {
				continue
			}
			if shard == anyShard || r.Replicas[shard][server] {
				if downReplicaCount++; outages[index].overlapsAny(r.CleanStops[server]) {
					cleanCount++
				}
			}
		}
		hasLostMajority = downReplicaCount-cleanCount > r.FaultTolerance || hasLostMajority && downReplicaCount > 0
		isExcused[sample] = hasLostMajority || downReplicaCount > r.FaultTolerance
	}
	return isExcused
}

// checkAvailability judges the probes. Each must commit within stallLimit while its shards are not
// excused, and each call must return an explicit error or a pending outcome by then.
func (c *checker) checkAvailability(stallLimit time.Duration) {
	probes, excused := map[string][]*Transaction{}, map[int][]bool{}
	for _, t := range c.record.Transactions {
		for _, shard := range t.Shards {
			if excused[shard] == nil {
				excused[shard] = c.record.listExcusedSamples(shard)
			}
		}
		if t.Shards != nil {
			probes[t.Workload] = append(probes[t.Workload], t)
		}
	}
	var summary probeSummary
	for _, calls := range probes {
		c.checkProbe(calls, stallLimit, &summary, func(at time.Duration) bool {
			return at > c.record.LoadEnd || c.record.areSeparated(calls[0].Shards, at) ||
				slices.ContainsFunc(calls[0].Shards, func(shard int) bool { return excused[shard][at/sampleInterval] })
		})
	}
	c.notes = append(c.notes,
		fmt.Sprintf("probes on healthy shards: longest stall %v, at %v; longest wait after a majority returned %v",
			summary.longestStall, summary.longestStallStart.Round(time.Millisecond), summary.longestRecovery),
		fmt.Sprintf("probes without a majority: slowest explicit error %v", summary.slowestRefusal.Round(time.Millisecond)))
}

type probeSummary struct {
	longestStall, longestStallStart, longestRecovery, slowestRefusal time.Duration
}

// checkProbe judges the consecutive calls of one probe. A stall lasts from the start of a call to the
// end of the next one that commits.
func (c *checker) checkProbe(calls []*Transaction, stallLimit time.Duration, summary *probeSummary, isExcused func(time.Duration) bool) {
	first := calls[0]
	for index, t := range calls {
		if _, wasExcused := measureHealthyTime(Interval{max(0, t.Start-stallLimit), t.End}, isExcused); !wasExcused {
			c.checkCount[promiseAvailable]++
			c.checkCount[promiseNoErrors]++
			if t.Outcome != outcomeCommitted {
				c.addViolation(promiseNoErrors, "%v on shards %v", t, t.Shards)
			}
		} else if t.Outcome != outcomeCommitted {
			c.checkCount[promiseFailFast]++
			if t.Outcome == outcomeRefused {
				summary.slowestRefusal = max(summary.slowestRefusal, t.End-t.Start)
			}
		}
		if t.Outcome == outcomeTimeout {
			c.addViolation(promiseFailFast, "%v on shards %v had neither an explicit error nor a pending outcome; its last run began at %v", t, t.Shards, t.RunStart)
		}
		if t.Outcome != outcomeCommitted && index+1 < len(calls) {
			continue
		}
		stall, wasExcused := measureHealthyTime(Interval{first.Start, t.End}, isExcused)
		if wasExcused {
			summary.longestRecovery = max(summary.longestRecovery, stall)
		} else if stall > summary.longestStall {
			summary.longestStall, summary.longestStallStart = stall, first.Start
		}
		if stall > stallLimit {
			c.addViolation(promiseAvailable, "no commit for %v on healthy shards %v, from %v to %v", stall, t.Shards, first, t)
		}
		first = calls[min(index+1, len(calls)-1)]
	}
}

// measureHealthyTime returns the longest part of interval that is not excused, and whether any part is.
func measureHealthyTime(interval Interval, isExcused func(time.Duration) bool) (longest time.Duration, wasExcused bool) {
	var current time.Duration
	for at := interval.Start; at < interval.End; at += sampleInterval {
		if current += sampleInterval; isExcused(at) {
			current, wasExcused = 0, true
		}
		longest = max(longest, current)
	}
	return longest, wasExcused
}
