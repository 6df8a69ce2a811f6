package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/dalmoor-freight/qgraph/test/audit/workload"
)

type serverAction func(context.Context, *localCluster, *localServer) error

// fault is injected into serverCount random servers, or into all if that is 0, and then repaired.
type fault struct {
	name           string
	serverCount    int
	inject, repair serverAction
}

var (
	killServer, pauseServer = sendSignal(syscall.SIGKILL), sendSignal(syscall.SIGSTOP)
	resumeServer            = sendSignal(syscall.SIGCONT)
	restartServer           = restartAfter(func(string) error { return nil })
	healNetwork             = setNetworkFaults(func([]int) jsonObject { return jsonObject{} })
	cutAllLinksButOne       = setNetworkFaults(func(all []int) jsonObject {
		return jsonObject{"drop_to": all[1:], "drop_from": all[1:]}
	})
)

var faults = []fault{
	{"kill two", 2, killServer, restartServer},
	{"kill three", 3, killServer, restartServer},
	{"kill all", 0, killServer, restartAfter(saveDirectory)},
	{"pause two", 2, pauseServer, resumeServer},
	{"empty the disks of two", 2, killServer, restartAfter(os.RemoveAll)},
	{"kill two and restart others cleanly", 2, killAndRestartOthers, stopThen(restartServer)},
	{"empty the disk of one and give it a tenth of its CPU", 1, throttleEmptyServer, stopThen(resumeServer)},
	{"split the servers in half", 0, splitServers, healSplit},
	{"pause three", 3, pauseServer, resumeServer},
	{"terminate two", 2, sendSignal(syscall.SIGTERM), restartServer},
	{"pause all", 0, pauseServer, resumeServer},
	{"restore old disks of two", 2, killServer, restartAfter(restoreDirectory)},
	{"cut two off from their peers", 2, setNetworkFaults(func(all []int) jsonObject { return jsonObject{"drop_to": all, "drop_from": all} }), healNetwork},
	{"leave two with one link each", 2, cutAllLinksButOne, healNetwork},
	{"flap the links of two", 2, flapLinks, stopThen(healNetwork)},
	{"delay two", 2, setNetworkFaults(func([]int) jsonObject { return jsonObject{"extra_delay_ns": 100 * time.Millisecond} }), healNetwork},
}

// rebalancingFaults change the replica sets, so they are never mixed with faults that can excuse a shard.
var rebalancingFaults = []fault{{"drain one while another restarts, and rejoin", 1, drainServer, rejoinServer}}

func sendSignal(signal syscall.Signal) serverAction {
	return func(_ context.Context, _ *localCluster, s *localServer) error { return s.process.Signal(signal) }
}

func restartAfter(changeDirectory func(directory string) error) serverAction {
	return func(_ context.Context, _ *localCluster, s *localServer) error {
		s.killAndWait()
		if err := changeDirectory(s.DataDir); err != nil {
			return err
		}
		return s.startProcess()
	}
}

func saveDirectory(directory string) error {
	return errors.Join(os.RemoveAll(directory+savedSuffix), os.CopyFS(directory+savedSuffix, os.DirFS(directory)))
}

// restoreDirectory only saves a directory that has no old copy yet.
func restoreDirectory(directory string) error {
	if _, err := os.Stat(directory + savedSuffix); err != nil {
		return saveDirectory(directory)
	}
	return errors.Join(os.RemoveAll(directory), os.CopyFS(directory, os.DirFS(directory+savedSuffix)))
}

// setNetworkFaults sends the body that describe makes from the numbers of all servers, in random order.
func setNetworkFaults(describe func(serverNumbers []int) jsonObject) serverAction {
	return func(ctx context.Context, c *localCluster, s *localServer) error {
		numbers := rand.Perm(c.options.serverCount)
		for index := range numbers {
			numbers[index]++
		}
		url := c.options.web.scheme + s.HTTPAddress + "/debug/faults"
		return c.options.web.requestURL(ctx, recoveryTimeout, http.MethodPut, url, describe(numbers), &struct{}{})
	}
}

// flapLinks drops what s sends to a changing half of the servers, so that a decision reaches only some shards.
func flapLinks(ctx context.Context, c *localCluster, s *localServer) error {
	cutHalf := setNetworkFaults(func(all []int) jsonObject { return jsonObject{"drop_to": all[:len(all)/2]} })
	s.repeatInBackground(ctx, func(fault context.Context) error {
		err := cutHalf(ctx, c, s)
		sleepFor(fault, rand.N(400*time.Millisecond))
		err = errors.Join(err, healNetwork(ctx, c, s))
		sleepFor(fault, rand.N(time.Second))
		return err
	})
	return nil
}

// repeatInBackground repeats step until it fails or s.stopFault is called, which also ends its context.
func (s *localServer) repeatInBackground(ctx context.Context, step func(fault context.Context) error) {
	fault, stop := context.WithCancel(ctx)
	result := make(chan error, 1)
	s.stopFault = func() error { stop(); return <-result }
	go func() {
		var err error
		for err == nil && fault.Err() == nil {
			err = step(fault)
		}
		result <- err
	}()
}

// stopThen ends a server's background fault before repair.
func stopThen(repair serverAction) serverAction {
	return func(ctx context.Context, c *localCluster, s *localServer) error {
		return errors.Join(s.stopFault(), repair(ctx, c, s))
	}
}

func throttleEmptyServer(ctx context.Context, c *localCluster, s *localServer) error {
	err := restartAfter(os.RemoveAll)(ctx, c, s)
	s.repeatInBackground(ctx, func(fault context.Context) error {
		err := pauseServer(ctx, c, s)
		sleepFor(fault, 90*time.Millisecond)
		err = errors.Join(err, resumeServer(ctx, c, s))
		sleepFor(fault, 10*time.Millisecond)
		return err
	})
	return err
}

// killAndRestartOthers kills s. For the first of its two targets, it also restarts one other server after another
// by SIGTERM. Each restart is followed by more than the stall limit, so a shard that waits for the two is noticed.
func killAndRestartOthers(ctx context.Context, c *localCluster, s *localServer) error {
	s.repeatInBackground(ctx, func(fault context.Context) error {
		if !sleepFor(fault, rand.N(time.Second)) || s != c.Servers[0] {
			return nil
		}
		other, start := workload.ChooseOne(c.Servers[2:]), c.record.getTime()
		for err := other.process.Signal(syscall.SIGTERM); err == nil; err = other.process.Signal(syscall.Signal(0)) {
			if time.Sleep(10 * time.Millisecond); c.record.getTime()-start > recoveryTimeout {
				return fmt.Errorf("%s still runs %v after SIGTERM", other.ID, recoveryTimeout)
			}
		}
		time.Sleep(300 * time.Millisecond) // recordOutages must notice the stop
		c.record.CleanStops[other.ID] = append(c.record.CleanStops[other.ID], Interval{start, c.record.getTime()})
		err := other.startProcess()
		sleepFor(fault, 2*c.options.stallLimit)
		return err
	})
	return killServer(ctx, c, s)
}

func (c *localCluster) runClusterCommand(ctx context.Context, arguments ...string) error {
	return getError(runQgraph(ctx, c.options, append([]string{"cluster"}, arguments...)...))
}

func drainServer(ctx context.Context, c *localCluster, s *localServer) error {
	result := make(chan error, 1)
	go func() {
		sleepFor(ctx, rand.N(time.Second))
		result <- restartServer(ctx, c, c.Servers[len(c.Servers)-1])
	}()
	return errors.Join(c.runClusterCommand(ctx, "drain", s.ID), <-result)
}

func rejoinServer(ctx context.Context, c *localCluster, s *localServer) error {
	s.killAndWait()
	if err := errors.Join(os.RemoveAll(s.DataDir), s.startProcess("--join", strings.Join(c.listAddresses(), ","))); err != nil {
		return err
	}
	sleepFor(ctx, c.options.faultDuration)
	return c.runClusterCommand(ctx, "wait")
}

// injectFaults applies the faults in turn until ctx ends, and waits for recovery after each.
func (c *localCluster) injectFaults(ctx context.Context, o options, record *Record) error {
	c.options, c.record = o, record
	schedule, lifetime := faults, context.WithoutCancel(ctx)
	if o.isRebalancing {
		schedule = rebalancingFaults
	}
	schedule = slices.DeleteFunc(slices.Clone(schedule), func(f fault) bool { return !strings.Contains(f.name, o.faultFilter) })
	if len(schedule) == 0 {
		return fmt.Errorf("--faults is %q, which no fault's name contains", o.faultFilter)
	}
	for index := 0; sleepFor(ctx, o.faultDuration/3); index++ {
		f := schedule[index%len(schedule)]
		rand.Shuffle(len(c.Servers), func(i, j int) { c.Servers[i], c.Servers[j] = c.Servers[j], c.Servers[i] })
		targets := c.Servers
		if f.serverCount > 0 {
			targets = targets[:f.serverCount]
		}
		var err error
		start := record.getTime()
		description := fmt.Sprintf("%.1fs %s:", start.Seconds(), f.name)
		for _, server := range targets {
			description += " " + server.ID
			err = errors.Join(err, f.inject(lifetime, c, server))
		}
		record.Faults = append(record.Faults, description)
		sleepFor(ctx, o.faultDuration)
		for _, server := range targets {
			err = errors.Join(err, f.repair(lifetime, c, server))
		}
		record.FaultPeriods = append(record.FaultPeriods, Interval{start, record.getTime()})
		if err == nil {
			_, err = waitUntilHealthy(lifetime, o)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", description, err)
		}
	}
	return nil
}
