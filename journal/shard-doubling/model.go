// Command shard-doubling explores every state of the doubling of one shard, as ../shard-count.md designs it. No server has it.
//
//	go run ./journal/shard-doubling
//
// Shard 0 has one key, which belongs to shard 1 after the split. Each shard is one log whose entries are chosen at once, so
// replication and the copy of the items are abstracted. Two writers increment the key in attempts that have another
// participant, and so stay undecided for any time. A reader validates an absence. A scanner visits the shards that it
// knows of. All route by a shard count that may be outdated. A failover loses the leader's memory.
package main

import (
	"fmt"
	"os"
)

const (
	idle = iota
	hasRead
	hasVoted
	done
)

type client struct {
	phase, shard int
	value        int // that it has read
	term         int // of the leader that has answered its read
}

type state struct {
	isSplit, isPaused bool    // isPaused is in the leader's memory
	values, terms     [2]int  // by shard; the value 0 is an absent key
	lockOwners        [2]int  // by shard: a writer's index plus 1
	hasCreated        [2]bool // by shard, in the leader's memory: the key was written in this term (S7)
	writers           [2]client
	reader            client
	scanner           struct{ nextShard, shardCount, minValue, foundValue int }
	commitCount       int
	failoverCount     int
	violation         string
}

type model struct{ mutation string }

func (s state) getOwner() int {
	if s.isSplit {
		return 1
	}
	return 0
}

// accepts is a leader's check of ownership. A request that fails it is redirected, which the model treats as no step.
func (m model) accepts(s state, shard int, check string) bool {
	return shard == s.getOwner() || shard == 0 && m.mutation == "no-ownership-check-at-"+check
}

func (m model) addWriterSteps(s state, index int, add func(state)) {
	for shard := range 2 {
		next := s
		switch w := &next.writers[index]; {
		case w.phase == idle && m.accepts(s, shard, "read") && s.lockOwners[shard] == 0:
			*w = client{phase: hasRead, value: s.values[shard]}
		case w.phase == hasRead && m.accepts(s, shard, "vote") && s.lockOwners[shard] == 0 && !s.isPaused:
			if w.phase = idle; w.value == s.values[shard] {
				w.phase, w.shard, next.lockOwners[shard] = hasVoted, shard, index+1
			}
		case w.phase == hasVoted && w.shard == shard:
			w.phase, next.lockOwners[shard] = done, 0
			add(next) // aborted
			next.values[shard], next.hasCreated[shard], next.commitCount = w.value+1, true, s.commitCount+1
			if next.values[next.getOwner()] != next.commitCount {
				next.violation = "a commit is lost"
			}
		default:
			continue
		}
		add(next)
	}
}

func (m model) addReaderSteps(s state, add func(state)) {
	for shard := range 2 {
		next := s
		switch r := &next.reader; {
		case r.phase == idle && m.accepts(s, shard, "read") && s.lockOwners[shard] == 0:
			if *r = (client{hasRead, shard, s.values[shard], s.terms[shard]}); r.value != 0 {
				r.phase = done
			}
		case r.phase == hasRead && m.accepts(s, shard, "validation") && s.lockOwners[shard] == 0:
			if r.phase = done; r.term == s.terms[shard] && !s.hasCreated[shard] && s.commitCount > 0 {
				next.violation = "a stale absence is validated"
			}
		default:
			continue
		}
		add(next)
	}
}

// addScannerStep stands for scans, barriers, feed reads and the publication of the catalog.
func (m model) addScannerStep(s state, add func(state)) {
	next := s
	scanner := &next.scanner
	if scanner.shardCount == 0 {
		scanner.shardCount, scanner.minValue = 1, s.commitCount
	}
	if scanner.nextShard == scanner.shardCount {
		return
	}
	if scanner.nextShard == s.getOwner() {
		scanner.foundValue = s.values[scanner.nextShard]
	}
	if s.isSplit && m.mutation != "no-depth-in-replies" {
		scanner.shardCount = 2
	}
	if scanner.nextShard++; scanner.nextShard == scanner.shardCount && scanner.foundValue < scanner.minValue {
		next.violation = "a scan omits a commit"
	}
	add(next)
}

func (m model) addSplitSteps(s state, add func(state)) {
	next := s
	if next.isPaused = !s.isPaused && !s.isSplit; next != s { // the pause begins, or times out
		add(next)
	}
	if s.isPaused && (s.lockOwners[0] == 0 || m.mutation == "split-with-undecided-vote") {
		next.isSplit, next.values[1], next.terms[1] = true, s.values[0], s.terms[0]
		if m.mutation != "child-keeps-term" {
			next.terms[1]++
		}
		add(next)
	}
	for shard := range s.getOwner() + 1 {
		if next = s; s.failoverCount < 2 {
			next.failoverCount, next.terms[shard], next.hasCreated[shard], next.isPaused = s.failoverCount+1, s.terms[shard]+1, false, false
			add(next)
		}
	}
}

func (m model) explore() (stateCount int, violation string) {
	seen, queue := map[state]bool{{}: true}, []state{{}}
	add := func(next state) {
		if !seen[next] {
			seen[next], queue = true, append(queue, next)
		}
	}
	for ; len(queue) > 0 && queue[0].violation == ""; queue = queue[1:] {
		s := queue[0]
		m.addWriterSteps(s, 0, add)
		m.addWriterSteps(s, 1, add)
		m.addReaderSteps(s, add)
		m.addScannerStep(s, add)
		m.addSplitSteps(s, add)
	}
	if len(queue) > 0 {
		violation = queue[0].violation
	}
	return len(seen), violation
}

func main() {
	for _, mutation := range []string{
		"", "no-ownership-check-at-vote", "no-ownership-check-at-validation", "split-with-undecided-vote", "child-keeps-term", "no-depth-in-replies",
	} {
		stateCount, violation := model{mutation}.explore()
		fmt.Printf("mutation %q: %d states, violation %q\n", mutation, stateCount, violation)
		if (mutation == "") != (violation == "") {
			os.Exit(1)
		}
	}
}
