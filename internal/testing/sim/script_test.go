package sim

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// scenario is a script of faults and expectations. It runs under the usual load, on a cluster that
// each seed draws, and ends with all the checks of Run.
type scenario struct {
	// faults names the kinds that are injected at random meanwhile.
	faults    []string
	configure func(*config)
	script    func(*simulation)
	// counters must be positive, summed over the seeds.
	counters []string
}

// run uses one seed for each 50 of the -seeds flag.
func (c scenario) run(t *testing.T) {
	t.Helper()
	counters := runSeeds(t, max(*seedCount/50, 1), c.runSeed)
	for _, name := range c.counters {
		if counters[name] == 0 && !t.Failed() {
			t.Errorf("counter %s is zero, so the scenario missed its subject", name)
		}
	}
}

func (c scenario) runSeed(seed uint64, trace io.Writer) Result {
	s := newSimulation(seed, trace)
	s.config.faults = slices.DeleteFunc(slices.Concat(faultKinds, generatorFaultKinds), func(kind *faultKind) bool { return !slices.Contains(c.faults, kind.name) })
	// Scripts state time limits, which presume a data centre's latencies and no overload.
	for _, latency := range []*time.Duration{&s.config.networkLatency, &s.config.clientLatency, &s.config.diskLatency} {
		*latency = min(*latency, 2*time.Millisecond)
	}
	s.config.latencySpread = 1
	s.config.limits.Requests = 1024
	s.config.faultPhase, s.config.transactionCount = 3*time.Second, 150
	if c.configure != nil {
		c.configure(&s.config)
	}
	if c.script == nil {
		return s.runScript(func() { s.runFor(s.config.faultPhase) })
	}
	return s.runScript(func() { c.script(s) })
}

func configureSize(serverCount, faultTolerance, shardCount int) func(*config) {
	return func(c *config) {
		c.serverCount, c.faultTolerance, c.shardCount = serverCount, faultTolerance, shardCount
	}
}

// startTransaction runs function on a new client of one of session servers. The result reports its end.
func (s *simulation) startTransaction(sessionServers []*server, timeout time.Duration, function func(*txn.Tx) error) (getResult func() (isDone bool, err error)) {
	c := s.addClient(0)
	c.sessionServers = sessionServers
	var err error
	t := s.startTask(func(t *task) { err = (&caller{c, t, timeout}).Run(txn.Options{}, function) })
	return func() (bool, error) { return t.isFinished, err }
}

func (s *simulation) runTransaction(sessionServers []*server, timeout time.Duration, function func(*txn.Tx) error) error {
	getResult := s.startTransaction(sessionServers, timeout, function)
	for {
		if isDone, err := getResult(); isDone {
			return err
		}
		s.runFor(time.Millisecond)
	}
}

// putValue returns a transaction function that writes value on each of shards.
func (s *simulation) putValue(value string, shards ...int) func(*txn.Tx) error {
	return func(tx *txn.Tx) (err error) {
		for _, shard := range shards {
			err = errors.Join(err, tx.Put(s.findKey(shard), []byte(value)))
		}
		return err
	}
}

// expectCommit fails the run unless a write on shards commits within timeout.
func (s *simulation) expectCommit(sessionServers []*server, timeout time.Duration, shards ...int) {
	if err := s.runTransaction(sessionServers, timeout, s.putValue(s.now.String(), shards...)); err != nil {
		s.failf("a commit on shards %v did not succeed within %v: %w%s", shards, timeout, err, s.describeProcesses())
	}
}

func (s *simulation) listShards() (shards []int) {
	for shard := range s.config.shardCount {
		shards = append(shards, shard)
	}
	return shards
}

func (s *simulation) listOtherServers(excluded ...*server) []*server {
	return slices.DeleteFunc(slices.Clone(s.servers), func(v *server) bool { return slices.Contains(excluded, v) })
}

func (s *simulation) listReplicaServers(shard int) (servers []*server) {
	for _, id := range s.layout.Shards[shard].Servers {
		servers = append(servers, s.getServer(id))
	}
	return servers
}

func (s *simulation) waitForConvergence() {
	s.waitUntil("convergence", livenessTimeout, s.checkConvergence)
}

func (s *simulation) waitForLeader(shard uint32) (leader *process) {
	s.waitUntil("an election", livenessTimeout, func() error {
		if leader = s.findLeader(shard); leader == nil {
			return fmt.Errorf("shard %d has no leader", shard)
		}
		return nil
	})
	return leader
}

// injectAtStep arms a trigger, and runs until it has fired or a second has passed.
func (s *simulation) injectAtStep(step protocolStep, inject func(sender, receiver *process)) {
	s.triggers = []*trigger{{step, s.random.drawBool(0.5), inject}}
	s.startBurst(1)
	for deadline := s.now + time.Second; len(s.triggers) > 0 && s.now < deadline; {
		s.runFor(time.Millisecond)
	}
	s.triggers = nil
}

// replaceReplica moves shard from source to a server outside its replica set, which it returns.
func (s *simulation) replaceReplica(shard int, source *server) (target *server) {
	target = drawElement(s.random, s.listOtherServers(s.listReplicaServers(shard)...)...)
	s.changeLayout(func(layout *wire.Layout) {
		servers := layout.Shards[shard].Servers
		servers[slices.Index(servers, source.id)] = target.id
	})
	return target
}
