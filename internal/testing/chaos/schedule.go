package chaos

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// Fault is one injected fault. Times count from the start of the load.
type Fault struct {
	Kind    string        `json:"kind"`
	Servers []string      `json:"servers"`
	Start   time.Duration `json:"start_ns"`
	// Repaired is when all servers ran and were connected again, and Recovered when all were ready.
	Repaired  time.Duration `json:"repaired_ns"`
	Recovered time.Duration `json:"recovered_ns"`
	// LostShardCount counts the shards of which more than F servers may have been faulty at once.
	LostShardCount int `json:"lost_shard_count"`
	// LongestStall is that of the transactions on the other shards.
	LongestStall time.Duration `json:"longest_stall_ns"`

	lostShards map[uint32]bool
}

// faultKind injects a fault and repairs it.
type faultKind struct {
	name   string
	inject func(*injector)
}

// ListFaults returns the names of all kinds of fault.
func ListFaults() []string {
	var names []string
	for _, kind := range faultKinds {
		names = append(names, kind.name)
	}
	return names
}

func selectFaultKinds(names []string) (kinds []faultKind, err error) {
	if len(names) == 0 {
		return slices.Clone(faultKinds), nil
	}
	for _, name := range names {
		index := slices.Index(ListFaults(), name)
		if index < 0 {
			return nil, fmt.Errorf("fault %q is unknown; the faults are %s", name, strings.Join(ListFaults(), ", "))
		}
		kinds = append(kinds, faultKinds[index])
	}
	return kinds, nil
}

// runFaults injects each kind in turn, in random order. The cluster is ready before each fault, and
// no fault damages more than F disks, which keeps the run within the fault bound.
func (r *run) runFaults(ctx context.Context, start time.Time, kinds []faultKind) error {
	order := rand.New(rand.NewPCG(r.config.Seed, 0))
	for number := 0; sleep(ctx, time.Second) && time.Since(start) < r.config.Duration; number++ {
		if number%len(kinds) == 0 {
			order.Shuffle(len(kinds), func(i, j int) { kinds[i], kinds[j] = kinds[j], kinds[i] })
		}
		fault, err := r.runFault(ctx, start, kinds[number%len(kinds)], rand.New(rand.NewPCG(r.config.Seed, uint64(number+1))))
		r.report.Faults = append(r.report.Faults, fault)
		if err != nil {
			return fmt.Errorf("fault %d (%s of %v): %w", number+1, fault.Kind, fault.Servers, err)
		}
		r.logger.Printf("%4.0fs %s of %v: %d shards without a majority, repaired after %.1fs, ready %.1fs later", fault.Start.Seconds(),
			fault.Kind, fault.Servers, fault.LostShardCount, (fault.Repaired - fault.Start).Seconds(), (fault.Recovered - fault.Repaired).Seconds())
	}
	return nil
}

func (r *run) runFault(ctx context.Context, start time.Time, kind faultKind, random *rand.Rand) (Fault, error) {
	i := &injector{ctx: ctx, run: r, local: r.local, random: random}
	i.refreshLayout()
	fault := Fault{Kind: kind.name, Start: time.Since(start)}
	if i.err != nil {
		return fault, i.err
	}
	kind.inject(i)
	fault.Repaired = time.Since(start)
	i.waitUntilReady()
	fault.Recovered = time.Since(start)
	fault.lostShards = i.findLostShards()
	fault.LostShardCount = len(fault.lostShards)
	for _, index := range slices.Concat(i.affected, i.restarted) {
		fault.Servers = append(fault.Servers, r.local.GetServers()[index].ID)
	}
	return fault, i.err
}

// injector is the state of one fault. It names servers by their index in the local cluster.
type injector struct {
	ctx      context.Context
	run      *run
	local    *devcluster.Cluster
	layout   *wire.Layout
	random   *rand.Rand
	affected []int
	// restarted holds servers that were down during a move, never more than F at a time.
	restarted []int
	err       error // the first error
}

func (i *injector) check(err error) { i.err = cmp.Or(i.err, err) }

func (i *injector) apply(action func(index int) error, indexes []int) {
	for _, index := range indexes {
		i.check(action(index))
	}
}

// sleepBetween sleeps for a random number of milliseconds.
func (i *injector) sleepBetween(minMilliseconds, maxMilliseconds int) {
	sleep(i.ctx, time.Duration(minMilliseconds+i.random.IntN(maxMilliseconds-minMilliseconds+1))*time.Millisecond)
}

func (i *injector) refreshLayout() {
	layout, err := i.run.config.Caller.FetchLayout(i.ctx, i.local.GetAddresses()...)
	if i.check(err); err == nil {
		i.layout = layout
	}
}

func (i *injector) waitUntilReady() {
	ctx, cancel := context.WithTimeout(i.ctx, recoveryTimeout)
	defer cancel()
	i.check(i.local.WaitUntilReady(ctx))
}

func (i *injector) findIndex(id uint32) int {
	name := i.layout.FindServer(id).GetName()
	return slices.IndexFunc(i.local.GetServers(), func(server devcluster.Server) bool { return server.ID == name })
}

func (i *injector) findIndexes(ids []uint32) (indexes []int) {
	for _, id := range ids {
		indexes = append(indexes, i.findIndex(id))
	}
	return indexes
}

// listMembers returns the IDs of the servers that are not forgotten.
func (i *injector) listMembers() (ids []uint32) {
	for _, server := range i.layout.Servers {
		if !i.layout.IsForgotten(server.Id) {
			ids = append(ids, server.Id)
		}
	}
	return ids
}

// drawSubset returns count of ids in random order, or all if there are fewer.
func (i *injector) drawSubset(ids []uint32, count int) []uint32 {
	ids = slices.Clone(ids)
	i.random.Shuffle(len(ids), func(a, b int) { ids[a], ids[b] = ids[b], ids[a] })
	return ids[:min(count, len(ids))]
}

// affect marks servers as faulty until the cluster has recovered, and returns their indexes.
func (i *injector) affect(ids []uint32) []int {
	indexes := i.findIndexes(ids)
	i.affected = append(i.affected, indexes...)
	return indexes
}

// affectReplicas marks count servers of one replica set, which is the system shard's one time in three.
func (i *injector) affectReplicas(count int) []int {
	shard := i.random.IntN(len(i.layout.Shards))
	if i.random.IntN(3) == 0 {
		shard = 0
	}
	return i.affect(i.drawSubset(i.layout.Shards[shard].Servers, count))
}

func (i *injector) affectMinority() []int { return i.affectReplicas(int(i.layout.FaultTolerance)) }
func (i *injector) affectMajority() []int { return i.affectReplicas(int(i.layout.FaultTolerance) + 1) }
func (i *injector) affectAll() []int      { return i.affect(i.listMembers()) }

func (i *injector) findLostShards() map[uint32]bool {
	lost := map[uint32]bool{}
	for shard, replicas := range i.layout.Shards {
		healthy := slices.DeleteFunc(i.findIndexes(replicas.Servers), func(index int) bool { return slices.Contains(i.affected, index) })
		if len(healthy) <= int(i.layout.FaultTolerance) {
			lost[uint32(shard)] = true
		}
	}
	return lost
}
