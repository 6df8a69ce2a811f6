package sim

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/status"
)

// startStatusCluster returns seven servers that have run for long enough to have all their links.
func startStatusCluster(t *testing.T) *sizedCluster {
	c := newSizedCluster(7, 28)
	t.Cleanup(c.stopTasks)
	c.startCluster()
	c.runLong(3 * time.Second)
	return c
}

// collectReport returns the report of `qgraph status` for an operator who reaches every running server.
func (s *simulation) collectReport() *status.Report {
	answers := map[uint32]status.Answer{}
	for _, v := range s.servers {
		if answers[v.id] = (status.Answer{Err: errors.New("connection refused")}); len(v.processes) > 0 {
			answers[v.id] = status.Answer{Status: v.processes[0].getStatus()}
		}
	}
	return status.Aggregate(s.layout, answers)
}

func (s *simulation) expectSummary(t *testing.T, severity status.Severity, expected string) {
	t.Helper()
	if summary := s.collectReport().Summary; summary.Severity != severity || !strings.Contains(summary.FormatLine(), expected) {
		t.Errorf("the summary is %s: %s\nexpected %s, with %q", summary.Severity, summary.FormatLine(), severity, expected)
	}
}

func TestStatusReportsASplitOnlyIfSeveralPartsServe(t *testing.T) {
	t.Parallel()
	c := startStatusCluster(t)
	c.separateServers(c.servers[:2], c.servers[2:])
	c.runLong(2 * time.Second)
	c.expectSummary(t, status.SeverityWarning, "and every shard serves")

	c = startStatusCluster(t)
	c.separateServers(c.servers[:3], c.servers[3:])
	c.runLong(2 * time.Second)
	c.expectSummary(t, status.SeverityCritical, "7 of 7 servers are up, and the network is split into 2 parts")
	if parts := c.collectReport().Split; len(parts) != 2 || len(parts[0]) != 3 || len(parts[1]) != 4 {
		t.Errorf("the parts are %v, expected the first three servers and the last four", parts)
	}
}

func TestStatusReportsAShardWhoseQuorumNeedsAHungDisk(t *testing.T) {
	t.Parallel()
	c := startStatusCluster(t)
	c.startUniformLoad(20, time.Second)
	replicas := c.listReplicaServers(0)
	replicas[4].diskStalledUntil = c.now + time.Hour
	c.runLong(7 * time.Second)
	c.expectSummary(t, status.SeverityWarning, "1 of 7 servers is stalled on disk I/O")
	c.killServer(replicas[2], false, time.Hour)
	c.killServer(replicas[3], false, time.Hour)
	c.runLong(2 * time.Second)
	if problems := c.collectReport().Shards.Problems; !slices.ContainsFunc(problems, func(problem status.Problem) bool {
		return problem.State == status.ShardUnavailable && slices.Contains(problem.Shards, 0)
	}) {
		t.Errorf("shard 0 is not unavailable in %v", problems)
	}
}

func TestStatusCallsDataSafeUntilAMajorityOfDisksIsLost(t *testing.T) {
	t.Parallel()
	for lostCount, expected := range map[int]string{2: "Committed data is safe unless", 3: "shards may be lost."} {
		c := startStatusCluster(t)
		for _, v := range c.servers[:3] {
			c.killServer(v, false, time.Hour)
		}
		for _, v := range c.servers[:lostCount] {
			c.startProcess(v, newDisk(c.layout))
		}
		c.runLong(2 * time.Second)
		c.expectSummary(t, status.SeverityCritical, expected)
	}
}

func TestStatusNamesOnlyTheRestartedServersInARecovery(t *testing.T) {
	t.Parallel()
	for _, restartedCount := range []int{1, 3} {
		c := startStatusCluster(t)
		restarted := c.servers[:restartedCount]
		for _, v := range restarted {
			c.killServer(v, false, time.Hour)
		}
		c.runLong(time.Second)
		for _, v := range restarted {
			c.startProcess(v, v.disk)
		}
		for end := c.now + 500*time.Millisecond; c.now < end; c.runFor(500 * time.Microsecond) {
			report := c.collectReport()
			isBlamed := func(server status.Server) bool {
				return server.State != status.ServerReady && server.State != status.ServerWaiting
			}
			if text := report.FormatText(); slices.ContainsFunc(report.Servers[restartedCount:], isBlamed) || strings.Contains(text, "network") {
				t.Fatalf("after the restart of the first %d servers, the status blames another or the network:\n%s", restartedCount, text)
			}
		}
	}
}

func TestAtMostFServersWithInvalidCertificatesGiveUpLeadership(t *testing.T) {
	t.Parallel()
	c := startStatusCluster(t)
	electionCount := c.sumCounter("elections")
	for p := range c.allProcesses {
		p.node.SetCertificateValid(false)
	}
	c.runLong(3 * time.Second)
	report := c.collectReport()
	degraded := slices.DeleteFunc(report.Servers, func(server status.Server) bool { return !server.Degraded })
	// The leader of shard 0 may add to the first two.
	if count := c.sumCounter("elections") - electionCount; len(degraded) < 2 || len(degraded) > 4 || count > 28 {
		t.Errorf("%d servers are degraded after %d elections, expected 2 to 4, and at most one election per shard", len(degraded), count)
	}
}

func TestControllerLeavesAnInvalidCertificateBesideOtherDegradedServers(t *testing.T) {
	t.Parallel()
	c := startStatusCluster(t)
	c.changeLayout(func(layout *wire.Layout) { layout.Shards[0].Servers = []uint32{3, 4, 5, 6, 7} })
	for _, v := range c.servers[:2] {
		v.processes[0].node.SetDegraded(true)
	}
	c.runLong(4 * time.Second)
	leader := c.findLeader(0)
	if count := leader.node.CountDegradedPredecessors(); count < 2 {
		t.Fatalf("the leader of shard 0 has %d degraded predecessors, expected at least 2", count)
	}
	leader.node.SetCertificateValid(false)
	c.runLong(time.Second)
	for range 10 {
		if c.runLong(time.Second); leader.node.CountLedShards() > 0 {
			t.Fatalf("the server with the invalid certificate leads %d shards", leader.node.CountLedShards())
		}
	}
}
