package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
	"github.com/dalmoor-freight/qgraph/internal/testing/bench/fleet"
	"github.com/dalmoor-freight/qgraph/internal/testing/bench/generator"
)

// The kinds of fault.
const (
	FaultKill  = "kill"
	FaultPause = "pause"
	FaultCut   = "cut"
	// FaultExternal only classifies the transactions. Something else injects the fault.
	FaultExternal = "external"
)

// Fault describes servers that fail during the measurement.
type Fault struct {
	Kind string // empty: no fault
	// At is the offset from the start of the measurement.
	At time.Duration
	// Duration is the time until the servers return. Zero: killed servers never do, and the others
	// at the end of the run.
	Duration time.Duration
	// Servers names the servers. If it is empty, the last Count servers that do not lead depot 0 fail.
	Servers []string
	Count   int
}

func (f Fault) validate(runDuration time.Duration) error {
	switch {
	case f.Kind == "":
	case !slices.Contains([]string{FaultKill, FaultPause, FaultCut, FaultExternal}, f.Kind):
		return fmt.Errorf("unknown fault %q: expected kill, pause, cut or external", f.Kind)
	case f.At < 0 || f.At >= runDuration || f.Duration < 0 || f.Count < 1:
		return fmt.Errorf("--fault-at (%s) must be within --duration (%s), --fault-count (%d) positive and --fault-duration (%s) not negative", f.At, runDuration, f.Count, f.Duration)
	}
	return nil
}

// faultTargetSet is the servers that will fail, and the shards that they led before the run.
type faultTargetSet struct {
	servers   []*wire.ServerInfo
	ledShards []bool
}

func (v *faultTargetSet) listNames() (names []string) {
	for _, server := range v.servers {
		names = append(names, server.Name)
	}
	return names
}

// isSessionServerOf reports whether client is connected to a fault target, or to no server.
func (v *faultTargetSet) isSessionServerOf(client *qgraph.Client) bool {
	address := client.Address()
	return address == "" || slices.ContainsFunc(v.servers, func(server *wire.ServerInfo) bool { return server.Address == address })
}

// chooseFaultTargets returns nil if there is no fault.
func (d *driver) chooseFaultTargets(ctx context.Context) (*faultTargetSet, error) {
	if d.Fault.Kind == "" {
		return nil, nil
	}
	if d.Local == nil && d.Fault.Kind != FaultExternal {
		return nil, fmt.Errorf("--fault %s needs a local cluster; with --address, use --fault external", d.Fault.Kind)
	}
	leaders := make([]uint32, len(d.layout.Shards))
	for server, answer := range d.Caller.FetchStatuses(ctx, d.layout) {
		for _, replica := range answer.Status.GetReplicas() {
			if replica.IsLeader {
				leaders[replica.Shard] = server
			}
		}
	}
	depotLeader := leaders[d.findShard(d.formatKey(fleet.Object{Kind: fleet.Depot}))]
	faultTargets, expectedCount := &faultTargetSet{}, d.Fault.Count
	if len(d.Fault.Servers) > 0 {
		expectedCount = len(d.Fault.Servers)
	}
	for _, server := range slices.Backward(d.layout.Servers) {
		if len(faultTargets.servers) < expectedCount && (slices.Contains(d.Fault.Servers, server.Name) || (len(d.Fault.Servers) == 0 && server.Id != depotLeader)) {
			faultTargets.servers = append(faultTargets.servers, server)
		}
	}
	if len(faultTargets.servers) != expectedCount {
		return nil, fmt.Errorf("the fault needs %d servers, but only %v match", expectedCount, faultTargets.listNames())
	}
	for _, leader := range leaders {
		faultTargets.ledShards = append(faultTargets.ledShards, slices.ContainsFunc(faultTargets.servers, func(server *wire.ServerInfo) bool { return server.Id == leader }))
	}
	return faultTargets, nil
}

// injectFault fails the fault targets at the same time, and later lets them return.
func (d *driver) injectFault(ctx context.Context, schedule generator.Schedule) error {
	start := schedule.GetMeasurementStart().Add(d.Fault.At)
	if d.Fault.Kind == FaultExternal || !generator.SleepUntil(ctx, start) {
		return nil
	}
	d.printProgress("%s %v", d.Fault.Kind, d.faultTargets.listNames())
	if err := d.setFaultTargetsFailed(ctx, true); err != nil {
		return err
	}
	end := schedule.GetEnd()
	if d.Fault.Duration > 0 && start.Add(d.Fault.Duration).Before(end) {
		end = start.Add(d.Fault.Duration)
	} else if d.Fault.Kind == FaultKill {
		return nil
	}
	generator.SleepUntil(ctx, end)
	return d.setFaultTargetsFailed(context.WithoutCancel(ctx), false)
}

func (d *driver) setFaultTargetsFailed(ctx context.Context, failed bool) error {
	var faults transport.Faults
	if failed {
		for _, server := range d.layout.Servers {
			faults.DropTo = append(faults.DropTo, server.Id)
		}
		faults.DropFrom, faults.CutClients = faults.DropTo, true
	}
	var group errgroup.Group
	for _, server := range d.faultTargets.servers {
		index := slices.Index(d.Local.GetAddresses(), server.Address)
		group.Go(func() error {
			switch {
			case index < 0:
				return errors.New("server " + server.Name + " is not part of the local cluster")
			case d.Fault.Kind == FaultCut:
				return d.Local.SetFaults(ctx, index, faults)
			case d.Fault.Kind == FaultKill && failed:
				return d.Local.Kill(index)
			case d.Fault.Kind == FaultKill:
				return d.Local.Restart(index)
			case failed:
				return d.Local.Pause(index)
			}
			return d.Local.Resume(index)
		})
	}
	return group.Wait()
}
