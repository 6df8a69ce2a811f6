package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"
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
)

var faults = []fault{
	{"kill two", 2, killServer, restartServer},
	{"kill three", 3, killServer, restartServer},
	{"kill all", 0, killServer, restartAfter(saveDirectory)},
	{"pause two", 2, pauseServer, resumeServer},
	{"empty the disks of two", 2, killServer, restartAfter(os.RemoveAll)},
	{"pause three", 3, pauseServer, resumeServer},
	{"terminate two", 2, sendSignal(syscall.SIGTERM), restartServer},
	{"pause all", 0, pauseServer, resumeServer},
	{"restore old disks of two", 2, killServer, restartAfter(restoreDirectory)},
	{"cut two off from their peers", 2, setNetworkFaults(func(all []int) jsonObject { return jsonObject{"drop_to": all, "drop_from": all} }), healNetwork},
	{"flap the links of two", 2, flapLinks, stopFlapping},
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
		return requestURL(ctx, recoveryTimeout, http.MethodPut, "http://"+s.HTTPAddress+"/debug/faults", describe(numbers), &struct{}{})
	}
}

// flapLinks drops what s sends to a changing half of the servers, so that a decision reaches only some shards.
func flapLinks(ctx context.Context, c *localCluster, s *localServer) error {
	cutHalf := setNetworkFaults(func(all []int) jsonObject { return jsonObject{"drop_to": all[:len(all)/2]} })
	flapping, stop := context.WithCancel(ctx)
	result := make(chan error, 1)
	s.stopFault = func() error { stop(); return <-result }
	go func() {
		var err error
		for err == nil && flapping.Err() == nil {
			err = cutHalf(ctx, c, s)
			sleepFor(flapping, rand.N(400*time.Millisecond))
			err = errors.Join(err, healNetwork(ctx, c, s))
			sleepFor(flapping, rand.N(time.Second))
		}
		result <- err
	}()
	return nil
}

func stopFlapping(_ context.Context, _ *localCluster, s *localServer) error { return s.stopFault() }

func (c *localCluster) runClusterCommand(ctx context.Context, arguments ...string) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	arguments = slices.Concat([]string{"cluster"}, arguments, []string{"--address", strings.Join(c.listAddresses(), ",")})
	if output, err := exec.CommandContext(ctx, c.options.binary, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s %v: %w: %s", c.options.binary, arguments, err, output)
	}
	return nil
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
		description := fmt.Sprintf("%.1fs %s:", record.getTime().Seconds(), f.name)
		for _, server := range targets {
			description += " " + server.ID
			err = errors.Join(err, f.inject(lifetime, c, server))
		}
		record.Faults = append(record.Faults, description)
		sleepFor(ctx, o.faultDuration)
		for _, server := range targets {
			err = errors.Join(err, f.repair(lifetime, c, server))
		}
		if err == nil {
			_, err = waitUntilHealthy(lifetime, o)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", description, err)
		}
	}
	return nil
}
