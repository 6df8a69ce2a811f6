// Command commit is an explicit-state model checker for the commit protocol: Commit,
// Recovery, Revoke and Forgetting (rules S2-S6). Run it in this directory:
//
//	go run . -shards 3          # all properties; a second
//	go run . -runs 2            # a client sends one attempt ID to two coordinators; seconds
//	go run . -shards 3 -runs 2  # 77 million states: 15 minutes, 6 GB
//	go run . -retention         # adds outcome retention and Resolve; see retention.go
//	go run . -shards 3 -wide    # only the first participant knows all the others; see wide.go
//	go run . -home 1            # the leader of shard X sends its own Prepare; see home.go
//	go run . -mutants           # every rule, when broken, must give a counterexample
//	go run . -mutate no-seal -check atomicity  # print a shortest counterexample
//
// The rules are in protocol.go, the transitions in steps.go and the properties in properties.go.
//
// Abstractions:
//   - There is one attempt. Other transactions appear only as refusals and as a rising low watermark.
//   - A shard is a chosen log prefix plus the leader's suffix, which a failover may lose. Paxos
//     itself (S1) and membership changes are assumed correct.
//   - Messages are delayed, lost and reordered, and all but Prepare are duplicated. A crashed
//     coordinator is one that takes no more steps. Timers may fire at any time.
//   - Recoverers have no state: any of them may act on any answers ever sent. This covers any
//     number of them, run by participants, deposed leaders, coordinators and the client.
//   - Time is one bit per shard: whether the low watermark has passed the attempt. The watermark is one
//     bit per vote: whether its decision is chosen. Retention may end at any time.
//
// Not modeled: objects, reads, lock conflicts between attempts, and limits on memory.
package main

import (
	"flag"
	"fmt"
	"log"
	"os"
	"slices"
	"strings"
)

func main() {
	log.SetFlags(0)
	shards := flag.Int("shards", 2, "number of shards: 2 or 3")
	runs := flag.Int("runs", 1, "coordinator runs with the same attempt ID: 1 or 2")
	overlap := flag.Bool("overlap", false, "run A omits the last shard and run B the first (needs -shards 3 -runs 2)")
	retention := flag.Bool("retention", false, "model outcome retention and Resolve (not with -overlap)")
	wide := flag.Bool("wide", false, "model a wide attempt (not with -overlap)")
	sessionServer := flag.Uint("home", 0, "bit `mask` of the shards whose Prepare the session server sends: not all (not with -overlap)")
	mutate := flag.String("mutate", "", "comma-separated `mutations`; see mutations.go")
	check := flag.String("check", "", "comma-separated `properties` (default all); see properties.go")
	suite := flag.Bool("mutants", false, "check that every mutation has a counterexample")
	flag.Parse()
	if *shards < 2 || *shards > maxShards || *runs < 1 || *runs > maxRuns || *overlap && (*shards != 3 || *runs != 2 || *retention || *wide || *sessionServer != 0) ||
		*sessionServer >= 1<<*shards-1 {
		flag.Usage()
		os.Exit(2)
	}
	if *suite {
		if !checkMutants() {
			os.Exit(1)
		}
		return
	}

	m := newModel(*shards, *runs, parseMutations(*mutate))
	m.Retention, m.IsWide = m.Retention || *retention, m.IsWide || *wide
	m.SessionServerShards |= *sessionServer
	if *overlap {
		m.Participants = [][]int{{0, 1}, {1, 2}}
	}
	result := checkModel(m, parseProperties(*check))
	for i, line := range result.Trace {
		fmt.Printf("%2d. %s\n", i+1, line)
	}
	switch {
	case result.Violation != "":
		log.Fatalf("VIOLATION after %d states: %s", result.States, result.Violation)
	case !result.Exhaustive:
		log.Fatalf("INCOMPLETE: no violation in %d states, but maxSuffix was reached", result.States)
	}
	fmt.Printf("OK: %d states, exhaustive\n", result.States)
}

func newModel(shards, runs int, mutations Mutation) *Model {
	if mutations&wideMutations != 0 {
		shards = maxShards // with two, each knows all
	}
	all := []int{0, 1, 2}[:shards]
	m := &Model{
		Shards:       shards,
		Participants: slices.Repeat([][]int{all}, runs),
		Mutations:    mutations,
		Retention:    mutations&retentionMutations != 0,
		IsWide:       mutations&wideMutations != 0,
	}
	if mutations&sessionServerMutations != 0 {
		m.SessionServerShards = 1
	}
	return m
}

func checkMutants() bool {
	allCaught := true
	for _, mutant := range mutants {
		result := checkModel(newModel(2, mutant.Runs, mutant.Mutation), parseProperties(mutant.Property))
		if result.Violation == "" {
			allCaught = false
			fmt.Printf("%-28s SURVIVED %d states\n", mutant.Name, result.States)
			continue
		}
		fmt.Printf("%-28s runs=%d  violates %-10s in %2d steps: %s\n",
			mutant.Name, mutant.Runs, mutant.Property, len(result.Trace), mutant.Summary)
	}
	return allCaught
}

func parseMutations(list string) Mutation {
	var set Mutation
	for _, name := range splitList(list) {
		i := slices.IndexFunc(mutants, func(m Mutant) bool { return m.Name == name })
		if i < 0 {
			log.Fatalf("unknown mutation %q", name)
		}
		set |= mutants[i].Mutation
	}
	return set
}

func parseProperties(list string) []Property {
	if list == "" {
		return properties
	}
	var selected []Property
	for _, name := range splitList(list) {
		i := slices.IndexFunc(properties, func(p Property) bool { return p.Name == name })
		if i < 0 {
			log.Fatalf("unknown property %q", name)
		}
		selected = append(selected, properties[i])
	}
	return selected
}

func splitList(list string) []string {
	return strings.FieldsFunc(list, func(r rune) bool { return r == ',' })
}
