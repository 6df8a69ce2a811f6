package main

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"os/exec"
	"strings"
	"time"
)

const recoveryTimeout = 2 * time.Minute

// clusterStatus is the part of `qgraph status --json` that the audit uses.
type clusterStatus struct {
	Ready          bool
	FaultTolerance int `json:"fault_tolerance"`
	Servers        []serverAddresses
	Shards         struct {
		Total, Healthy int
		Problems       []struct {
			Shards     []int
			WaitingFor []string `json:"waiting_for"`
		}
	}
}

// serverAddresses names a server, in a status report and in cluster.json.
type serverAddresses struct {
	ID, Address string
	HTTPAddress string `json:"http_address"`
}

func fetchStatus(ctx context.Context, o options) (status clusterStatus, err error) {
	output, err := exec.CommandContext(ctx, o.binary, "status", "--json", "--address", strings.Join(o.addresses, ",")).Output()
	if err != nil {
		return status, fmt.Errorf("%s status: %w", o.binary, err)
	}
	if err := json.Unmarshal(output, &status); err != nil {
		return status, err
	}
	for index, server := range status.Servers { // an HTTP port may listen on 0.0.0.0
		host, _, _ := net.SplitHostPort(server.Address)
		_, port, _ := net.SplitHostPort(server.HTTPAddress)
		status.Servers[index].HTTPAddress = net.JoinHostPort(host, port)
	}
	return status, nil
}

// waitUntilHealthy returns the first status in which every shard has all its replicas.
func waitUntilHealthy(ctx context.Context, o options) (clusterStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	for {
		status, err := fetchStatus(ctx, o)
		if err == nil && status.Ready && status.Shards.Healthy == status.Shards.Total {
			return status, nil
		}
		if !sleepFor(ctx, 300*time.Millisecond) {
			return status, fmt.Errorf("cluster is not healthy after %v: shards %+v, last error %v", recoveryTimeout, status.Shards, err)
		}
	}
}

// recordReplicas learns replica sets from the servers that shards are reported to wait for. No
// interface lists them. Whether a shard ought to be available is never taken from a report.
func (a *auditor) recordReplicas(ctx context.Context) {
	for sleepFor(ctx, 500*time.Millisecond) {
		status, err := fetchStatus(ctx, a.options)
		if err != nil {
			continue // every server is down
		}
		for _, problem := range status.Shards.Problems {
			for _, shard := range problem.Shards {
				if a.record.Replicas[shard] == nil {
					a.record.Replicas[shard] = map[string]bool{}
				}
				for _, server := range problem.WaitingFor {
					a.record.Replicas[shard][server] = true
				}
			}
		}
	}
}

// recordOutages notes when server gives no HTTP response at all: it is dead, paused or cut off.
// An outage extends from the last request that was answered to the next response.
func (a *auditor) recordOutages(ctx context.Context, server serverAddresses) {
	client := &http.Client{Timeout: 1500 * time.Millisecond}
	lastAnswered, isDown := a.record.getTime(), false
	endOutage := func() {
		outage := Interval{lastAnswered, a.record.getTime()}
		a.record.update(func() { a.record.Outages[server.ID] = append(a.record.Outages[server.ID], outage) })
	}
	for sleepFor(ctx, 100*time.Millisecond) {
		start := a.record.getTime()
		response, err := client.Get("http://" + server.HTTPAddress + "/healthz")
		if err != nil {
			isDown = true
			continue
		}
		response.Body.Close()
		if isDown {
			endOutage()
		}
		lastAnswered, isDown = start, false
	}
	if isDown {
		endOutage()
	}
}
