package status

import (
	"crypto/tls"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// newHealthyCluster returns 4 servers, with shard 0 on 1, 2, 3 and shard 1 on 2, 3, 4.
func newHealthyCluster() (*wire.Layout, map[uint32]Answer) {
	layout := &wire.Layout{ClusterId: 1, FaultTolerance: 1, Shards: []*wire.ReplicaSet{{Servers: []uint32{1, 2, 3}}, {Servers: []uint32{2, 3, 4}}}}
	answers := map[uint32]Answer{}
	for id := uint32(1); id <= 4; id++ {
		layout.Servers = append(layout.Servers, &wire.ServerInfo{Id: id, Name: fmt.Sprint("s", id)})
		answers[id] = Answer{Status: &wire.NodeStatus{Server: id, Incarnation: 100 + uint64(id), Ready: true}}
	}
	for shard, set := range layout.Shards {
		configuration := new(wire.Configuration)
		for _, id := range set.Servers {
			configuration.Voters = append(configuration.Voters, &wire.Voter{Server: id, Incarnation: 100 + uint64(id)})
			status := answers[id].Status
			status.Replicas = append(status.Replicas, &wire.ReplicaStatus{Shard: uint32(shard), IsLeader: id == set.Servers[0], Configuration: configuration})
		}
	}
	return layout, answers
}

func TestHealthyClusterIsReady(t *testing.T) {
	report := Aggregate(newHealthyCluster())
	if !report.Ready || report.Shards.Healthy != 2 || report.Rebalancing != (Rebalancing{}) {
		t.Errorf("got:\n%s", report.FormatText())
	}
	if server := report.Servers[1]; server.ID != "s2" || server.ReplicaCount != 2 || server.LeaderCount != 1 {
		t.Errorf("got %+v", server)
	}
}

func TestLostMajorityNamesServersAndBlockedAttempts(t *testing.T) {
	layout, answers := newHealthyCluster()
	answers[3], answers[4] = Answer{Err: errors.New("connection refused")}, Answer{Err: errors.New("connection refused")}
	answers[2].Status.Replicas[1].IsLeader = false
	answers[1].Status.PendingAttemptCount = 1
	answers[1].Status.PendingAttempts = []*wire.PendingAttempt{{AttemptTime: 1, AttemptNonce: 2, Participants: []uint32{0, 1}, AgeMs: 3000}}
	report := Aggregate(layout, answers)

	var problems []string
	for _, problem := range report.Shards.Problems {
		problems = append(problems, fmt.Sprint(problem.State, problem.Shards, problem.WaitingFor))
	}
	if expected := []string{"unavailable[1] [s3 s4]", "degraded[0] [s3]"}; report.Ready || !slices.Equal(problems, expected) {
		t.Errorf("got problems %q and ready %t, expected %q", problems, report.Ready, expected)
	}
	if expected := []PendingAttempt{{"1-0000000000000002", 3000, []uint32{0, 1}, []uint32{1}}}; !reflect.DeepEqual(report.Pending.Attempts, expected) {
		t.Errorf("got %v, expected %v", report.Pending.Attempts, expected)
	}
	for _, expected := range []string{"unreachable (connection refused)", "Start or reconnect s3, s4", "qgraph cluster forget"} {
		if text := report.FormatText(); !strings.Contains(text, expected) {
			t.Errorf("%q is missing from:\n%s", expected, text)
		}
	}
}

func TestSummaryOfEachOutage(t *testing.T) {
	layout, answers := newHealthyCluster()
	expectSummary := func(severity Severity, line string) *Report {
		t.Helper()
		report := Aggregate(layout, answers)
		if summary := report.Summary; summary.Severity != severity || summary.FormatLine() != line {
			t.Errorf("got %s: %s\nexpected %s: %s", summary.Severity, summary.FormatLine(), severity, line)
		}
		return report
	}
	expectSummary(SeverityOK, "4 of 4 servers are up, and every shard serves. Committed data is safe. The cluster can take 1 more server failure.")
	answers[4] = Answer{Err: errors.New("connection refused")}
	expectSummary(SeverityWarning, "1 of 4 servers is down (s4), and every shard serves. Committed data is safe. "+
		"The cluster can take no further failure. Start or reconnect s4.")
	answers[3] = answers[4]
	survivor := answers[2].Status
	survivor.Ready, survivor.Replicas[0].IsVoter, survivor.Replicas[1].IsLeader = false, true, false
	survivor.Replicas[1].IsVoter = true
	report := expectSummary(SeverityCritical, "2 of 4 servers are down (s3 and s4), and 1 of 2 shards refuse transactions. "+
		"Committed data is safe unless 2 or more servers have lost their disks. The cluster can take no further failure. Start or reconnect s3 and s4.")
	if text := report.FormatText(); report.Servers[1].State != ServerWaiting || strings.Count(text, "cluster forget") != 1 || !strings.Contains(text, "final") {
		t.Errorf("expected s2 to be waiting, and one warning about forget, in:\n%s", text)
	}
}

func TestHandoverIsNoOutageButLostDisksAre(t *testing.T) {
	layout, answers := newHealthyCluster()
	answers[1].Status.Replicas[0].IsLeader = false
	expected := "4 of 4 servers are up, and 1 of 2 shards are electing a leader. Committed data is safe. Stop no server until that has ended. Wait for the election."
	if summary := Aggregate(layout, answers).Summary; summary.Severity != SeverityWarning || summary.FormatLine() != expected {
		t.Errorf("got %s: %s", summary.Severity, summary.FormatLine())
	}
	for _, hasLostDisks := range []bool{false, true} {
		for _, id := range []uint32{1, 2} {
			answers[id].Status.Incarnation, answers[id].Status.Replicas[0].CountsAsEmpty = 999, hasLostDisks
		}
		if summary := Aggregate(layout, answers).Summary; summary.Severity != SeverityCritical || strings.Contains(summary.Action, "backup") != hasLostDisks {
			t.Errorf("with hasLostDisks=%t, got %s: %s", hasLostDisks, summary.Severity, summary.FormatLine())
		}
	}
}

func TestElectionThatNeedsAStalledDiskIsAnOutage(t *testing.T) {
	layout, answers := newHealthyCluster()
	answers[1] = Answer{Err: errors.New("connection refused")}
	answers[3].Status.Gauges = map[string]uint64{wire.DiskStallGauge: 1}
	report := Aggregate(layout, answers)
	problem := report.Shards.Problems[0]
	if report.Summary.Severity != SeverityCritical || problem.IsElecting || problem.Remedy != "Start or reconnect s1. Repair or replace the disk of s3." {
		t.Errorf("got %s and the problem %+v, expected an outage that names s1 and s3", report.Summary.Severity, problem)
	}
}

func TestSystemKeysAreNotListed(t *testing.T) {
	layout, answers := newHealthyCluster()
	answers[1].Status.HotKeys = []string{"\x00indexes", "depot/7"}
	answers[1].Status.Conflicts = []*wire.KeyConflict{{Key: "\x00indexes", PerSecond: 2}, {Key: "depot/7", PerSecond: 1}}
	if report := Aggregate(layout, answers); !slices.Equal(report.HotKeys, []string{"depot/7"}) || len(report.Conflicts) != 1 {
		t.Errorf("got %q and %v", report.HotKeys, report.Conflicts)
	}
}

func TestRestartedServerDegradesItsShardsUntilItVotes(t *testing.T) {
	layout, answers := newHealthyCluster()
	answers[4].Status.Incarnation, answers[4].Status.Ready = 999, false
	report := Aggregate(layout, answers)
	if err := report.CheckReady(); report.Shards.Degraded != 1 || err == nil || !strings.Contains(err.Error(), "s4 is recovering") {
		t.Errorf("got %v and:\n%s", err, report.FormatText())
	}
}

func TestForgottenServerDoesNotBlockReadiness(t *testing.T) {
	layout, answers := newHealthyCluster()
	layout.Forgotten, layout.Shards[1].Servers = []uint32{4}, []uint32{2, 3, 1}
	delete(answers, 4)
	if report := Aggregate(layout, answers); !report.Ready || report.Rebalancing.MovingShardCount != 1 || report.Servers[3].State != ServerForgotten {
		t.Errorf("got:\n%s", report.FormatText())
	}
}

func TestPlanIsOutdatedOnceADownServerAnswers(t *testing.T) {
	layout := &wire.Layout{Servers: []*wire.ServerInfo{{Id: 1}, {Id: 2}}}
	answers := map[uint32]Answer{1: {Status: &wire.NodeStatus{}, Rebalancing: &wire.RebalancingStatus{IsBalanced: true, DownServers: []uint32{2}}}}
	if !Aggregate(layout, answers).Rebalancing.IsBalanced {
		t.Error("the plan is not complete while server 2 is down")
	}
	answers[2] = Answer{Status: &wire.NodeStatus{}}
	if Aggregate(layout, answers).Rebalancing.IsBalanced {
		t.Error("the plan is complete although server 2 has returned")
	}
}

func TestConnectingServerCausesNoSplit(t *testing.T) {
	layout, answers := newHealthyCluster()
	answers[2].Status.Replicas[1].IsLeader, answers[4].Status.Replicas[0].IsLeader = false, true
	answers[1].Status.SuspectedServers = []uint32{4}
	answers[2].Status.Replicas[0].Leader, answers[3].Status.Replicas[1].Leader = 1, 4
	for uptime, isSplit := range map[time.Duration]bool{time.Second: false, time.Minute: true} {
		answers[4].Status.Gauges = map[string]uint64{wire.UptimeGauge: uint64(uptime.Microseconds())}
		if parts := Aggregate(layout, answers).Split; len(parts) > 0 != isSplit {
			t.Errorf("with an uptime of %v, the parts are %v; expected a split: %t", uptime, parts, isSplit)
		}
	}
}

// A server with an invalid certificate keeps its links, so the shards that it leads may still commit.
func TestShardBehindInvalidCertificatesIsNotDeclaredUnavailable(t *testing.T) {
	layout, answers := newHealthyCluster()
	answers[1] = Answer{Err: &tls.CertificateVerificationError{Err: errors.New("certificate has expired")}}
	const expected = "1 of 4 servers is without a valid certificate (s1), and 1 of 2 shards are not known to serve."
	if state := Aggregate(layout, answers).Summary.State; state != expected {
		t.Errorf("got %q, expected %q", state, expected)
	}
}
