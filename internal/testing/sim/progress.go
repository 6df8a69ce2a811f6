package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// stallLimit is how long a transaction on healthy replica sets may take, as in chaos runs.
const stallLimit = 5 * time.Second

// pathSettlingTime is how long the links may take to find their paths after a change of connectivity.
const pathSettlingTime = 1500 * time.Millisecond

// untilFaultsStop is the duration of a fault that stopFaults ends.
const untilFaultsStop = time.Hour

// lastingFault makes one server faulty until stopFaults. peers has the other servers in random order.
type lastingFault struct {
	name   string
	inject func(s *simulation, v *server, peers []*server)
}

// singlePeerFault leaves a server the least connectivity with which it can still lead.
var singlePeerFault = lastingFault{"reaches_one_peer", func(s *simulation, v *server, peers []*server) {
	s.cutLinks(v, peers[1:])
}}

var lastingFaults = []lastingFault{
	{"killed", func(s *simulation, v *server, _ []*server) {
		s.killServer(v, s.random.drawBool(0.5), untilFaultsStop)
	}},
	{"paused", func(_ *simulation, v *server, _ []*server) { v.processes[0].pause(untilFaultsStop) }},
	{"isolated", (*simulation).cutLinks},
	singlePeerFault,
	{"reaches_some_peers", func(s *simulation, v *server, peers []*server) {
		s.cutLinks(v, peers[1+s.random.IntN(len(peers)-1):])
	}},
}

func (s *simulation) drawLastingFault() lastingFault {
	if s.random.drawBool(0.3) {
		return singlePeerFault
	}
	return drawElement(s.random, lastingFaults...)
}

// cutLinks drops the messages between v and peers, in one direction or in both.
func (s *simulation) cutLinks(v *server, peers []*server) {
	direction := drawElement(s.random, "both", "both", "both", "outgoing", "incoming")
	for _, peer := range peers {
		s.tracef("the link of server %d to %d is cut: %s", v.id, peer.id, direction)
		if direction != "incoming" {
			s.blockLink(v.id, peer.id, untilFaultsStop, false)
		}
		if direction != "outgoing" {
			s.blockLink(peer.id, v.id, untilFaultsStop, false)
		}
	}
}

// findBacklogEnd returns when the messages and disk operations that faults have delayed so far will be complete, and
// when no late report of a clone can stop a process any more.
func (s *simulation) findBacklogEnd() time.Duration {
	end := s.now
	for _, v := range s.servers {
		end = max(end, v.diskStalledUntil)
		for _, l := range s.links[v.id-1] {
			end = max(end, l.lastArrival)
		}
	}
	for p := range s.allProcesses {
		if p.isClone {
			return end + time.Second
		}
	}
	return end
}

// checkProgress tests promise 5. Once the cluster has recovered from the random faults, whose delays end at
// backlogEnd, up to F servers fail for good. Every transaction must then commit, through any other server, and
// through a faulty one that keeps its clients.
func (s *simulation) checkProgress(backlogEnd time.Duration) {
	if s.config.progressPhase == 0 {
		return
	}
	s.runFor(max(backlogEnd-s.now, 0))
	s.waitUntil("full redundancy", livenessTimeout, s.checkFullRedundancy)
	healthy, faulty, description := s.injectLastingFaults()
	probes := s.startProbes(healthy, description)
	s.runFor(pathSettlingTime)
	usable := slices.DeleteFunc(faulty, func(v *server) bool {
		p := v.findProcess(0)
		return p == nil || p.isPaused() || p.node.IsUnhealthySessionServer()
	})
	probes = append(probes, s.startProbes(usable, description)...)
	for slices.ContainsFunc(probes, func(t *task) bool { return !t.isFinished }) {
		s.runFor(pollInterval)
	}
	s.stopFaults()
	s.waitUntil("recovery from lasting faults", livenessTimeout, s.checkConvergence)
}

// startProbes starts one client on each of session servers. description names the lasting faults.
func (s *simulation) startProbes(sessionServers []*server, description []string) (probes []*task) {
	for _, sessionServer := range sessionServers {
		c, end := s.addClient(0), s.now+s.config.progressPhase
		c.sessionServers = []*server{sessionServer}
		probes = append(probes, s.startTask(func(t *task) {
			if err := s.runProbes(&caller{client: c, task: t}, end); err != nil {
				s.failf("no progress through server %d with the faults %v: %w%s",
					sessionServer.id, description, err, s.describeProcesses())
			}
		}))
	}
	return probes
}

// checkFullRedundancy returns nil if every shard can lose any F servers: none is changing its voters.
func (s *simulation) checkFullRedundancy() error {
	if err := s.checkConvergence(); err != nil {
		return err
	}
	for _, v := range s.drawMembers() {
		for _, replica := range v.processes[0].getStatus().Replicas {
			if len(replica.Configuration.Outgoing) > 0 {
				return fmt.Errorf("shard %d has a joint configuration on server %d", replica.Shard, v.id)
			}
			// The survivor of two clones reports itself ready until it learns that the other had replaced it.
			for _, voter := range replica.Configuration.Voters {
				if p := s.getServer(voter.Server).findProcess(0); p != nil && p.incarnation != voter.Incarnation {
					return fmt.Errorf("shard %d has a dead process of server %d as a voter",
						replica.Shard, voter.Server)
				}
			}
		}
	}
	return nil
}

// drawMembers returns the servers of the layout in random order.
func (s *simulation) drawMembers() []*server {
	members := slices.DeleteFunc(slices.Clone(s.servers), func(v *server) bool { return s.layout.IsRemoved(v.id) })
	s.random.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	return members
}

// injectLastingFaults makes F servers faulty, in half of the cases all in the same way.
func (s *simulation) injectLastingFaults() (healthy, faulty []*server, description []string) {
	members, fault := s.drawMembers(), s.drawLastingFault()
	if s.random.drawBool(0.7) { // leaders fail first
		slices.SortStableFunc(members, func(a, b *server) int {
			return min(b.processes[0].node.CountLedShards(), 1) - min(a.processes[0].node.CountLedShards(), 1)
		})
	}
	for _, v := range members[:s.config.faultTolerance] {
		description = append(description, fmt.Sprintf("s%d:%s", v.id, fault.name))
		s.counters["sim_lasting_fault_"+fault.name]++
		fault.inject(s, v, slices.DeleteFunc(s.drawMembers(), func(peer *server) bool { return peer == v }))
		fault = drawElement(s.random, fault, s.drawLastingFault())
	}
	s.tracef("lasting faults: %v", description)
	return members[s.config.faultTolerance:], members[:s.config.faultTolerance], description
}

// runProbes starts updates and views of random shards until end, and returns the first error. Their objects are
// private to c, so that contention explains no delay.
func (s *simulation) runProbes(c *caller, end time.Duration) error {
	const probeCount = 6
	for s.now < end {
		var keys []string
		for range drawElement(s.random, 1, 2, 4, 8) {
			keys = append(keys, fmt.Sprintf("probe/%d/%d", c.client.number, s.random.IntN(16)))
		}
		if err := s.runProbe(c, keys, s.random.drawBool(0.25)); err != nil {
			return fmt.Errorf("a transaction on %v returned: %w", keys, err)
		}
		s.counters["sim_progress_probes"]++
		_ = c.task.sleep(s.random.drawAround(s.config.progressPhase / probeCount)) // the next probe returns the error
	}
	return nil
}

// runProbe runs one transaction within stallLimit. It repeats one that fails because of a tiny limit or retention.
func (s *simulation) runProbe(c *caller, keys []string, isView bool) error {
	for deadline := s.now + stallLimit; ; {
		c.timeout = deadline - s.now
		err := c.Run(txn.Options{ReadOnly: isView}, func(tx *txn.Tx) error {
			_, err := tx.GetMany(keys...)
			for i := 0; i < len(keys) && err == nil && !isView; i++ {
				err = tx.Put(keys[i], nil)
			}
			return err
		})
		pending, isPending := errors.AsType[*txn.PendingError](err)
		isAtLimit := errors.Is(err, txn.ErrOverloaded) || isPending && errors.Is(pending.Cause, txn.ErrOutcomeExpired)
		if !isAtLimit || c.task.sleep(s.config.clientLatency) != nil || s.now >= deadline {
			return err
		}
	}
}
