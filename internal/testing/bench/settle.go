package bench

import (
	"context"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/testing/bench/generator"
)

const (
	settlingSampleInterval = 2 * time.Second
	// Placement has settled when the shards per commit have not fallen by settlingTolerance for
	// minSettledDuration, and for as many commits as half of the objects.
	settlingTolerance  = 1.05
	minSettledDuration = 10 * time.Second
)

// SettlingResult describes the load that ran before the warm-up.
type SettlingResult struct {
	// IsSettled is false if the timeout ended the load.
	IsSettled bool `json:"settled"`
	// Seconds and CommitCount are those until the shards per commit were within 5% of their last value.
	Seconds     float64          `json:"seconds"`
	CommitCount int64            `json:"commits"`
	Samples     []SettlingSample `json:"samples"`
}

// SettlingSample covers the time since the previous one.
type SettlingSample struct {
	Second          float64 `json:"second"`
	CommitCount     int64   `json:"commits"`
	MoveCount       int64   `json:"moves"`
	ShardsPerCommit float64 `json:"shards_per_commit"`
}

func (r *SettlingResult) addSample(last SettlingSample, objectCount int64) {
	r.Samples = append(r.Samples, last)
	settledIndex := slices.IndexFunc(r.Samples, func(sample SettlingSample) bool {
		return sample.ShardsPerCommit <= last.ShardsPerCommit*settlingTolerance
	})
	r.Seconds, r.CommitCount = r.Samples[settledIndex].Second, 0
	var laterCommitCount int64
	for index, sample := range r.Samples {
		if index <= settledIndex {
			r.CommitCount += sample.CommitCount
		} else {
			laterCommitCount += sample.CommitCount
		}
	}
	r.IsSettled = last.Second-r.Seconds >= minSettledDuration.Seconds() && laterCommitCount >= objectCount/2
}

// settlePlacement runs the load until automatic placement has settled, or for d.SettleTimeout.
func (d *driver) settlePlacement(ctx context.Context) *SettlingResult {
	d.printProgress("running %s until placement has settled, for at most %s", d.Workload, d.SettleTimeout)
	schedule := generator.Schedule{Start: time.Now(), WarmUp: d.SettleTimeout, DrainTimeout: d.DrainTimeout}
	loadCtx, stopLoad := context.WithDeadline(ctx, schedule.GetEnd())
	result, isSampled := &SettlingResult{}, make(chan struct{})
	go func() {
		defer close(isSampled)
		defer stopLoad()
		d.sampleSettling(loadCtx, schedule.Start, result)
	}()
	generator.Run(loadCtx, generator.NewRecorder(schedule), d.listStreams()...)
	<-isSampled
	d.pending.resolve(ctx, d.interruption, d.bulkClients.get(0)) // so that the initial commit count is final
	d.pending = pendingAttempts{}
	return result
}

func (d *driver) sampleSettling(ctx context.Context, start time.Time, result *SettlingResult) {
	previous := map[uint32]*wire.NodeStatus{}
	for offset := time.Duration(0); !result.IsSettled; offset += settlingSampleInterval {
		if !generator.SleepUntil(ctx, start.Add(offset)) {
			return
		}
		usage := ServerUsage{Counters: map[string]uint64{}}
		sampleCtx, cancel := context.WithTimeout(ctx, sampleTimeout)
		usage.addSample(0, d.Caller.FetchStatuses(sampleCtx, d.layout), previous)
		cancel()
		sample := SettlingSample{
			Second: offset.Seconds(), ShardsPerCommit: usage.getShardsPerCommit(),
			CommitCount: int64(usage.Counters["client_commits"]), MoveCount: int64(usage.Counters["objects_moved"]),
		}
		if sample.CommitCount == 0 {
			continue
		}
		if result.addSample(sample, d.DataSet.CountObjects()); d.Live {
			d.printProgress("%4.0f s %7d commits   %.2f shards per commit   %d moves",
				sample.Second, sample.CommitCount, sample.ShardsPerCommit, sample.MoveCount)
		}
	}
}

func (u *ServerUsage) getShardsPerCommit() float64 {
	return generator.Divide(int64(u.Counters["client_commit_shards"]), int64(u.Counters["client_commits"]))
}
