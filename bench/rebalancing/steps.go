package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"github.com/dalmoor-freight/qgraph/internal/client/status"
)

const pollInterval = 500 * time.Millisecond

type stepResult struct {
	name             string
	start, end       time.Duration     // since the start of the measurement
	counters         map[string]uint64 // the increase during the step, summed over the servers
	minimumCopyCount int
	writtenBytes     uint64 // to the disk, by the servers that run at the end
	storeBytes       int64  // of the running servers, at the end
}

// step is one step in progress. It sums the counters from poll to poll, since servers come and go.
type step struct {
	*experiment
	stepResult
	report *status.Report
}

func (e *experiment) runSteps(ctx context.Context, start time.Time) (results []stepResult, err error) {
	for name := range strings.SplitSeq(e.steps, ",") {
		s := &step{experiment: e, stepResult: stepResult{name: name, counters: map[string]uint64{}}}
		if s.report, err = e.local.GetStatus(ctx); err != nil {
			return nil, err
		}
		writtenBefore := e.measureWrittenBytes()
		s.start = time.Since(start)
		if err := s.perform(ctx); err != nil {
			return nil, fmt.Errorf("step %s: %w\n%s", name, err, s.report.FormatText())
		}
		s.end, s.storeBytes = time.Since(start), e.measureStoreBytes()
		for pid, written := range e.measureWrittenBytes() {
			s.writtenBytes += written - writtenBefore[pid]
		}
		log.Printf("%s took %v", name, (s.end - s.start).Round(time.Millisecond))
		results = append(results, s.stepResult)
	}
	return results, nil
}

func (s *step) perform(ctx context.Context) error {
	kind, countText, _ := strings.Cut(s.name, ":")
	count, err := strconv.Atoi(countText)
	if err != nil {
		return err
	}
	memberCount := len(s.report.Servers)
	switch kind {
	case "idle":
		end := time.Now().Add(time.Duration(count) * time.Second)
		return s.waitUntil(ctx, func() bool { return time.Now().After(end) })
	case "grow":
		s.minimumCopyCount = s.report.Shards.Total * int(2*s.report.FaultTolerance+1) * count / (memberCount + count)
		for range count {
			if _, err := s.local.AddServer(); err != nil {
				return err
			}
		}
		return s.waitUntilBalanced(ctx, memberCount+count)
	case "shrink":
		if err := s.drainServers(ctx, s.chooseServers(count)); err != nil {
			return err
		}
		return s.waitUntilBalanced(ctx, memberCount-count)
	case "lose":
		for _, index := range s.chooseServers(count) {
			err = errors.Join(err, s.local.Wipe(index))
		}
		return errors.Join(err, s.waitUntilBalanced(ctx, memberCount))
	case "kill":
		for _, index := range s.chooseServers(count) {
			s.killed, err = append(s.killed, index), errors.Join(err, s.local.Kill(index))
		}
		s.minimumCopyCount = 0
		return errors.Join(err, s.waitUntil(ctx, func() bool { return s.report.Shards.Degraded > 0 && s.report.Shards.Unavailable == 0 }))
	case "wipe":
		return s.restartServers(ctx, s.chooseServers(count), s.local.Wipe)
	case "restart":
		indexes := s.chooseServers(count)
		s.minimumCopyCount = 0
		return s.restartServers(ctx, indexes, s.local.Terminate)
	}
	return fmt.Errorf("there is no step %q", kind)
}

// chooseServers returns the indexes of the last count running servers, and counts their replicas as
// the minimum to copy.
func (s *step) chooseServers(count int) (indexes []int) {
	servers := s.local.GetServers()
	for index := len(servers) - 1; index >= 0 && len(indexes) < count; index-- {
		for _, row := range s.report.Servers {
			if row.ID == servers[index].ID && s.local.IsRunning(index) {
				indexes, s.minimumCopyCount = append(indexes, index), s.minimumCopyCount+row.ReplicaCount
			}
		}
	}
	return indexes
}

func (s *step) drainServers(ctx context.Context, indexes []int) error {
	arguments := []string{"cluster", "drain"}
	for _, index := range indexes {
		arguments = append(arguments, s.local.GetServers()[index].ID)
	}
	command, result := s.newCommand(ctx, arguments...), make(chan error, 1)
	go func() { result <- command.Run() }()
	return errors.Join(s.waitUntil(ctx, func() bool { return len(result) > 0 }), <-result)
}

func (s *step) restartServers(ctx context.Context, indexes []int, stop func(index int) error) error {
	for _, index := range indexes {
		if err := errors.Join(stop(index), s.local.Restart(index), s.waitUntil(ctx, func() bool { return s.report.Ready })); err != nil {
			return err
		}
	}
	return nil
}

func (s *step) waitUntilBalanced(ctx context.Context, memberCount int) error {
	return s.waitUntil(ctx, func() bool {
		return len(s.report.Servers) == memberCount && s.report.Rebalancing.IsBalanced && s.report.Shards.Healthy == s.report.Shards.Total &&
			int(s.counters["checkpoints_installed"]) > s.minimumCopyCount/2
	})
}

func (s *step) waitUntil(ctx context.Context, isDone func() bool) error {
	for ctx.Err() == nil {
		time.Sleep(pollInterval)
		report, err := s.local.GetStatus(ctx)
		if err != nil {
			return err
		}
		if s.addCounters(report); isDone() {
			return nil
		}
	}
	return ctx.Err()
}

// addCounters adds the increase since the last report. A counter that has fallen is a new process's.
func (s *step) addCounters(report *status.Report) {
	previous := map[uint32]map[string]uint64{}
	for _, server := range s.report.Servers {
		previous[server.Number] = server.Counters
	}
	for index, server := range report.Servers {
		before := previous[server.Number]
		if server.Counters == nil {
			report.Servers[index].Counters = before
		} else if server.Counters["batches_sent"] < before["batches_sent"] {
			before = nil
		}
		for name, value := range server.Counters {
			s.counters[name] += value - min(value, before[name])
		}
	}
	s.report = report
}

// measureWrittenBytes returns what each running server has written to the disk, by process ID.
func (e *experiment) measureWrittenBytes() map[int]uint64 {
	written := map[int]uint64{}
	for _, server := range e.local.GetServers() {
		if process, err := procfs.NewProc(server.PID); err == nil {
			if usage, err := process.IO(); err == nil {
				written[server.PID] = usage.WriteBytes
			}
		}
	}
	return written
}

func (e *experiment) measureStoreBytes() (total int64) {
	for index, server := range e.local.GetServers() {
		if !e.local.IsRunning(index) {
			continue
		}
		// Compactions delete files during the walk.
		_ = filepath.WalkDir(filepath.Join(server.DataDirectory, "data", "store"), func(_ string, entry fs.DirEntry, err error) error {
			if err == nil {
				if info, err := entry.Info(); err == nil {
					total += info.Size()
				}
			}
			return nil
		})
	}
	return total
}
