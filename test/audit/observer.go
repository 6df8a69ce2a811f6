package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/dalmoor-freight/qgraph/test/audit/workload"
)

const recoveryTimeout = 2 * time.Minute

// clusterStatus is the part of `qgraph status --json` that the audit uses.
type clusterStatus struct {
	Ready          bool
	FaultTolerance int `json:"fault_tolerance"`
	Servers        []serverAddresses
	Shards         struct {
		Total, Healthy int
	}
}

// serverAddresses names a server, in a status report and in cluster.json.
type serverAddresses struct {
	ID, Address string
	HTTPAddress string `json:"http_address"`
}

// runQgraph returns the standard output of a command for the cluster.
func runQgraph(ctx context.Context, o options, arguments ...string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	output, _, err := runUntilDone(ctx, o, arguments...)
	return output, err
}

// runUntilDone is runQgraph without a timeout. It also returns the standard error.
func runUntilDone(ctx context.Context, o options, arguments ...string) (output, messages []byte, err error) {
	var connection []string
	if len(o.addresses) > 0 {
		connection = []string{"--address", strings.Join(o.addresses, ",")}
	}
	if o.tls != nil {
		connection = append(connection, "--tls-ca", filepath.Join(o.certificateDirectory, authorityFile),
			"--tls-cert", filepath.Join(o.certificateDirectory, adminFile))
	}
	var diagnostics bytes.Buffer
	command := exec.CommandContext(ctx, o.binary, slices.Concat(arguments, connection)...)
	command.Stderr = &diagnostics
	if output, err = command.Output(); err != nil {
		return nil, nil, fmt.Errorf("%s %s: %w: %.2000s%.2000s", o.binary, arguments[0], err, output, &diagnostics)
	}
	return output, diagnostics.Bytes(), nil
}

// recordFinalLayout records whether the replicas agree, and how many objects automatic placement has moved.
func (a *auditor) recordFinalLayout() {
	if _, err := runQgraph(a.lifetime, a.options, "verify", "--skip-references"); err != nil {
		a.record.VerifyError = err.Error()
	}
	for _, key := range workload.ListAutomaticKeys(a.prefix) {
		var location struct {
			Shard          int
			DirectoryShard int `json:"directory_shard"`
		}
		output, err := runQgraph(a.lifetime, a.options, "locate", "--json", key)
		if err == nil && json.Unmarshal(output, &location) == nil && location.Shard != location.DirectoryShard {
			a.record.AutomaticMoveCount++
		}
	}
}

func fetchStatus(ctx context.Context, o options) (status clusterStatus, err error) {
	output, err := runQgraph(ctx, o, "status", "--json")
	if err != nil {
		return status, err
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

// failureTracker finds the periods in which a check fails. One extends from the start of the last request that
// succeeded to the next success.
type failureTracker struct {
	periods     []Interval
	lastSuccess time.Duration
	isFailing   bool
}

func (f *failureTracker) addResult(request Interval, hasSucceeded bool) {
	if f.isFailing {
		f.periods[len(f.periods)-1].End = request.End
	} else if !hasSucceeded {
		f.periods = append(f.periods, Interval{f.lastSuccess, request.End})
	}
	if f.isFailing = !hasSucceeded; hasSucceeded {
		f.lastSuccess = request.Start
	}
}

// recordOutages notes when server is unhealthy, and when it gives no HTTP response at all: it is dead, paused or
// cut off.
func (a *auditor) recordOutages(ctx context.Context, server serverAddresses) {
	web := newWebClient(a.options.tls)
	web.client.Timeout = 1500 * time.Millisecond
	outages := failureTracker{lastSuccess: a.record.getTime()}
	unhealthy := outages
	for sleepFor(ctx, 100*time.Millisecond) {
		start := a.record.getTime()
		response, err := web.client.Get(web.scheme + server.HTTPAddress + "/healthz")
		if err == nil {
			_, _ = io.Copy(io.Discard, response.Body) // only to reuse the connection
			response.Body.Close()
		}
		request := Interval{start, a.record.getTime()}
		outages.addResult(request, err == nil)
		unhealthy.addResult(request, err == nil && response.StatusCode == http.StatusOK)
	}
	a.record.update(func() {
		a.record.Outages[server.ID], a.record.Unhealthy[server.ID] = outages.periods, unhealthy.periods
	})
}
