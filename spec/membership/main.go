// Command membership model-checks one shard's log, rejoin, cold and clean restart and membership change
// (rules S1 and S11 to S13). protocol.go, inheritance.go and position.go hold the rules,
// faults.go the faults and the bound on them, and properties.go what is checked.
//
//	go test .                                    a short run of everything
//	go run . -f 2 -spares 2 -schedules 1000000   random schedules
//	go run . -exhaustive -budget campaigns=2,swaps=2,rollbacks=2,powerCuts=1
//	go run . -mutation single-entry-swap         break a rule and print a counterexample
//	go run . -f 2 -spares 2 -schedules 10000000 -mutation all
//	go run . -spares 3 -mutation no-chosen-position              this and candidate-ignores-position need -f 1
//
// Abstractions:
//   - A request can arrive at any time after it is sent, repeatedly or never. A reply counts as
//     soon as it is sent, which covers late replies, because acting on them is optional.
//   - A down or partitioned server is one that takes no steps. Disk writes are atomic and synced.
//   - A new ballot can take any place in the order above its owner's promise.
//   - A checkpoint is a log prefix, and every chosen entry counts as acknowledged to a client.
//   - Liveness means that recovery is possible over a reliable network, without an operator.
//     Timers, pre-vote and discovery of peers are not modelled, and a ballot confirmation (S8) is atomic.
//   - A grantor remembers every stop record that it has granted. A server remembers the time of the
//     last, and refuses all earlier ones too.
//   - The exhaustive search stores 64-bit fingerprints, so a collision could hide a state.
package main

import (
	"flag"
	"fmt"
	"log"
	"os"
	"strconv"
	"strings"
	"time"
)

type params struct {
	f        int // a replica set has 2f+1 servers
	servers  int // including spares, to which replicas can move
	budget   budget
	mutation mutation
	liveness bool
}

const defaultBudget = "campaigns=30,writes=20,swaps=20,moves=6,restarts=20,rollbacks=20,powerCuts=4,clones=3,forgets=3,rejoins=20"

func parseBudget(text string) (b budget, err error) {
	fields := map[string]*int{
		"campaigns": &b.campaigns, "writes": &b.writes, "swaps": &b.swaps, "moves": &b.moves, "restarts": &b.restarts,
		"rollbacks": &b.rollbacks, "powerCuts": &b.powerCuts, "clones": &b.clones, "forgets": &b.forgets, "retirements": &b.retirements,
		"cleanStops": &b.cleanStops, "rejoins": &b.rejoins,
	}
	for _, item := range strings.Split(text, ",") {
		name, value, _ := strings.Cut(item, "=")
		n, err := strconv.ParseUint(value, 10, 7)
		if err != nil || fields[name] == nil {
			return b, fmt.Errorf("bad budget item %q", item)
		}
		*fields[name] = int(n)
	}
	return b, nil
}

func main() {
	log.SetFlags(0)
	f := flag.Int("f", 1, "faults tolerated; a replica set has 2f+1 servers")
	spares := flag.Int("spares", 0, "servers outside the initial replica set")
	budgetText := flag.String("budget", defaultBudget, "the most actions of each kind in a schedule; omitted kinds get 0")
	exhaustive := flag.Bool("exhaustive", false, "visit every state; needs a small budget")
	tableBits := flag.Int("table-bits", 27, "log2 of the exhaustive search's table size, at 8 bytes a slot")
	schedules := flag.Int64("schedules", 1_000_000, "number of random schedules")
	seed := flag.Uint64("seed", 0, "seed of the first random schedule")
	liveness := flag.Bool("liveness", true, "check liveness as well as safety")
	selected := flag.String("mutation", "none", "the rule to break (see mutation.go), or all")
	flag.Parse()

	b, err := parseBudget(*budgetText)
	if err != nil {
		log.Fatal(err)
	}
	p := params{f: *f, servers: 2**f + 1 + *spares, budget: b, liveness: *liveness}
	if *f < 1 || *spares < 0 || p.servers > maxServers {
		log.Fatalf("need f >= 1 and at most %d servers", maxServers)
	}
	ran, failed := false, false
	for i, m := range mutations {
		p := p.applyMutation(mutation(i))
		if *selected != m.name && (*selected != "all" || p.mutation == noMutation) {
			continue
		}
		var count int64
		var found *counterexample
		start, unit, result := time.Now(), "schedules", "no violation"
		if *exhaustive {
			count, found = searchExhaustively(&p, *tableBits)
			unit = "states"
		} else {
			count, found = searchRandomly(&p, *seed, *schedules)
		}
		if found != nil {
			result = found.violation
		}
		fmt.Printf("%-25s %10d %s %5.0fs  %s\n", m.name, count, unit, time.Since(start).Seconds(), result)
		if found != nil && *selected != "all" {
			fmt.Printf("  (%s)\n", m.effect)
			fmt.Print(formatSchedule(&p, shrinkSchedule(&p, found)))
		}
		ran, failed = true, failed || (found == nil) != (p.mutation == noMutation)
	}
	if !ran {
		log.Fatalf("unknown mutation %q", *selected)
	}
	if failed {
		os.Exit(1)
	}
}
