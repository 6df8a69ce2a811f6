package main

import (
	"fmt"
	"math"
	"slices"
	"strings"
)

// key is a lossless encoding of a State, up to a permutation of interchangeable shards.
type key struct {
	shards [maxShards]uint16 // indexes into search.shards
	runs   [maxRuns]uint8

	acknowledged, hasOutlastedRetention bool
}

// Result is the result of one search. With no Violation and Exhaustive set, the properties hold.
type Result struct {
	States     int
	Exhaustive bool
	Violation  string
	Trace      []string
}

type search struct {
	model     *Model
	symmetric bool
	shards    []Shard
	shardIDs  map[Shard]uint16
	seen      map[key]struct{}
	queue     []key
	parents   []int32
}

// checkModel searches breadth first, so a counterexample is a shortest one.
func checkModel(m *Model, checks []Property) Result {
	sr := &search{model: m, symmetric: m.SessionServerShards == 0 && !m.IsWide, shardIDs: map[Shard]uint16{}, seen: map[key]struct{}{}}
	for _, participants := range m.Participants {
		sr.symmetric = sr.symmetric && len(participants) == m.Shards
	}
	initial := m.buildInitialState()
	sr.addState(&initial, none)
	var s State
	for head := 0; head < len(sr.queue); head++ {
		s = sr.decodeState(sr.queue[head])
		for _, p := range checks {
			if p.Check(m, &s) != "" {
				trace, last := sr.buildTrace(head)
				return Result{States: len(sr.queue), Violation: p.Name + ": " + p.Check(m, &last), Trace: trace}
			}
		}
		m.visitSteps(&s, func(_ Step, next *State) { sr.addState(next, head) })
	}
	return Result{States: len(sr.queue), Exhaustive: !m.suffixOverflowed}
}

func (sr *search) addState(s *State, parent int) {
	k := sr.encodeState(s)
	if _, ok := sr.seen[k]; !ok {
		sr.seen[k] = struct{}{}
		sr.queue = append(sr.queue, k)
		sr.parents = append(sr.parents, int32(parent))
	}
}

func (sr *search) encodeState(s *State) key {
	k := key{acknowledged: s.Acknowledged, hasOutlastedRetention: s.HasOutlastedRetention}
	for i := range sr.model.Shards {
		id, ok := sr.shardIDs[s.Shards[i]]
		if !ok {
			if len(sr.shards) > math.MaxUint16 {
				panic("too many distinct shard states")
			}
			id = uint16(len(sr.shards))
			sr.shardIDs[s.Shards[i]] = id
			sr.shards = append(sr.shards, s.Shards[i])
		}
		k.shards[i] = id
	}
	if sr.symmetric {
		first := 0
		if sr.model.Retention {
			first = firstParticipant + 1
		}
		slices.Sort(k.shards[first:sr.model.Shards])
	}
	for run, r := range s.Runs {
		k.runs[run] = uint8(r.Decision|r.Applied<<2) | r.Forwards<<6
		if r.RevokeSent {
			k.runs[run] |= 1 << 4
		}
		if r.AwaitsForward {
			k.runs[run] |= 1 << 5
		}
	}
	return k
}

func (sr *search) decodeState(k key) State {
	s := State{Acknowledged: k.acknowledged, HasOutlastedRetention: k.hasOutlastedRetention}
	for i := range sr.model.Shards {
		s.Shards[i] = sr.shards[k.shards[i]]
	}
	for run, bits := range k.runs {
		s.Runs[run] = Run{
			Decision: Outcome(bits & 3), Applied: Outcome(bits >> 2 & 3), RevokeSent: bits>>4&1 != 0,
			AwaitsForward: bits>>5&1 != 0, Forwards: bits >> 6,
		}
	}
	return s
}

// buildTrace replays the path to a state from the initial state, which undoes the permutations.
func (sr *search) buildTrace(index int) ([]string, State) {
	var path []key
	for ; index > 0; index = int(sr.parents[index]) {
		path = append(path, sr.queue[index])
	}
	var trace []string
	s := sr.model.buildInitialState()
	for _, expected := range slices.Backward(path) {
		from, found := s, false
		sr.model.visitSteps(&from, func(step Step, next *State) {
			if !found && sr.encodeState(next) == expected {
				s, found = *next, true
				trace = append(trace, sr.formatStep(step, next))
			}
		})
	}
	return trace, s
}

func (sr *search) formatStep(step Step, s *State) string {
	text := step.Text
	if step.Shard != none {
		text = shardNames[step.Shard] + " " + text
	}
	if step.Run != none {
		text += " (run " + runNames[step.Run] + ")"
	}
	var shards []string
	for i := range sr.model.Shards {
		shards = append(shards, fmt.Sprintf("%s=%v", shardNames[i], s.Shards[i]))
	}
	return fmt.Sprintf("%-46s %s", text, strings.Join(shards, "  "))
}
