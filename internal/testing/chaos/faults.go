package chaos

import (
	"context"
	"os"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/net/transport"
)

var faultKinds = []faultKind{
	{"kill", func(i *injector) { i.stopAndRestart(i.local.Kill, i.affectMinority()) }},
	{"terminate", func(i *injector) { i.stopAndRestart(i.local.Terminate, i.affectMinority()) }},
	{"pause", func(i *injector) { i.pauseAndResume(i.affectMinority(), 300, 4000) }},
	{"restart-loop", func(i *injector) { i.restartRepeatedly(i.affectMinority(), 5) }},
	{"slow-cpu", (*injector).slowDownProcesses},
	{"kill-majority", func(i *injector) { i.stopAndRestart(i.local.Kill, i.affectMajority()) }},
	{"pause-majority", func(i *injector) { i.pauseAndResume(i.affectMajority(), 2000, 5000) }},
	{"kill-all", func(i *injector) { i.restartRepeatedly(i.affectAll(), 1+i.random.IntN(3)) }},
	{"random-crashes", (*injector).crashRandomServers},
	{"empty-disk", func(i *injector) { i.stopAndRestart(i.local.Wipe, i.affectMinority()) }},
	{"old-disk", (*injector).restoreOldDisks},
	{"isolate", func(i *injector) { i.holdNetworkFaults(i.affectMinority(), i.drawIsolation) }},
	{"one-way-partition", func(i *injector) { i.holdNetworkFaults(i.affectMinority(), i.drawOneWayPartition) }},
	{"partial-partition", func(i *injector) { i.holdNetworkFaults(i.affectMinority(), i.drawPartialPartition) }},
	{"flapping-partition", (*injector).flapPartition},
	{"split", (*injector).splitCluster},
	{"slow-network", func(i *injector) { i.holdNetworkFaults(i.affectMinority(), i.drawDelay) }},
	{"join-and-drain", (*injector).joinAndDrain},
	{"forget-and-replace", (*injector).replaceLostServer},
}

// A long fault outlasts Config.StallLimit, so that a cluster which waits for the repair fails.
func (i *injector) holdFault() {
	if i.random.IntN(3) == 0 {
		i.sleepBetween(6000, 9000)
	} else {
		i.sleepBetween(100, 3000)
	}
}

func (i *injector) stopAndRestart(stop func(index int) error, servers []int) {
	i.apply(stop, servers)
	i.holdFault()
	i.apply(i.local.Restart, servers)
}

func (i *injector) pauseAndResume(servers []int, minMilliseconds, maxMilliseconds int) {
	i.apply(i.local.Pause, servers)
	i.sleepBetween(minMilliseconds, maxMilliseconds)
	i.apply(i.local.Resume, servers)
}

// restartRepeatedly kills servers at one instant, and again while they recover.
func (i *injector) restartRepeatedly(servers []int, count int) {
	for range count {
		i.apply(i.local.Pause, servers)
		i.apply(i.local.Kill, servers)
		i.apply(i.local.Restart, servers)
		i.sleepBetween(20, 1200)
	}
}

// slowDownProcesses lets servers run for about a tenth of the time.
func (i *injector) slowDownProcesses() {
	servers := i.affectMinority()
	for range 40 {
		i.pauseAndResume(servers, 50, 150)
		i.sleepBetween(5, 15)
	}
}

// crashRandomServers restarts and pauses any servers without waiting for a recovery.
func (i *injector) crashRandomServers() {
	servers := i.affectAll()
	for range 12 {
		index := i.random.IntN(len(servers))
		if server := servers[index : index+1]; i.random.IntN(3) == 0 {
			i.pauseAndResume(server, 100, 600)
		} else {
			i.apply(i.local.Kill, server)
			i.apply(i.local.Restart, server)
			i.sleepBetween(0, 500)
		}
	}
}

// restoreOldDisks copies data directories, lets the servers vote again, and restarts them on the copies.
func (i *injector) restoreOldDisks() {
	const suffix = ".old"
	servers := i.affectMinority()
	i.apply(i.local.Kill, servers)
	for _, index := range servers {
		directory := i.local.GetServers()[index].DataDirectory
		i.check(os.CopyFS(directory+suffix, os.DirFS(directory)))
	}
	i.apply(i.local.Restart, servers)
	i.waitUntilReady()
	i.sleepBetween(500, 3000)
	i.apply(i.local.Wipe, servers)
	for _, index := range servers {
		directory := i.local.GetServers()[index].DataDirectory
		i.check(os.Rename(directory+suffix, directory))
	}
	i.apply(i.local.Restart, servers)
}

func (i *injector) setNetworkFaults(servers []int, getFaults func() transport.Faults) {
	ctx, cancel := context.WithTimeout(i.ctx, recoveryTimeout)
	defer cancel()
	i.apply(func(index int) error { return i.local.SetFaults(ctx, index, getFaults()) }, servers)
}

func (i *injector) clearNetworkFaults(servers []int) {
	i.setNetworkFaults(servers, func() transport.Faults { return transport.Faults{} })
}

func (i *injector) holdNetworkFaults(servers []int, getFaults func() transport.Faults) {
	i.setNetworkFaults(servers, getFaults)
	i.holdFault()
	i.clearNetworkFaults(servers)
}

// drawIsolation cuts a server off from its peers. Half of the time its clients still reach it.
func (i *injector) drawIsolation() transport.Faults {
	return transport.Faults{DropTo: i.listMembers(), DropFrom: i.listMembers(), CutClients: i.random.IntN(2) == 0}
}

func (i *injector) drawOneWayPartition() transport.Faults {
	if i.random.IntN(2) == 0 {
		return transport.Faults{DropTo: i.listMembers()}
	}
	return transport.Faults{DropFrom: i.listMembers()}
}

func (i *injector) drawPartialPartition() transport.Faults {
	members := i.listMembers()
	cut := i.drawSubset(members, 1+i.random.IntN(len(members)))
	return transport.Faults{DropTo: cut, DropFrom: cut}
}

func (i *injector) drawDelay() transport.Faults {
	return transport.Faults{ExtraDelay: time.Duration(20+i.random.IntN(280)) * time.Millisecond}
}

func (i *injector) flapPartition() {
	servers := i.affectMinority()
	for range 10 {
		i.setNetworkFaults(servers, i.drawIsolation)
		i.sleepBetween(50, 700)
		i.clearNetworkFaults(servers)
		i.sleepBetween(20, 400)
	}
}

// splitCluster separates two halves. Each shard has its majority on one side, and clients are on both.
func (i *injector) splitCluster() {
	members := i.drawSubset(i.listMembers(), len(i.layout.Servers))
	first, second := members[:len(members)/2], members[len(members)/2:]
	i.affectAll()
	i.holdNetworkFaults(i.findIndexes(first), func() transport.Faults { return transport.Faults{DropTo: second, DropFrom: second} })
}
