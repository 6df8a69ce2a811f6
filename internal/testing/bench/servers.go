package bench

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/status"
	"github.com/dalmoor-freight/qgraph/internal/testing/bench/generator"
)

const (
	// sampleInterval is long because a status lists every replica, which occupies the event loop.
	sampleInterval = 10 * time.Second
	sampleTimeout  = 2 * time.Second
	// faultSampleLead is how long before a fault the servers are sampled, since a killed server's
	// counters are lost.
	faultSampleLead = 200 * time.Millisecond
)

// ServerUsage is what the servers reported during the measurement.
type ServerUsage struct {
	// Counters holds the increase of each counter, summed over the servers.
	Counters map[string]uint64 `json:"counters"`
	// Samples are in order of time.
	Samples []ServerSample `json:"samples"`
}

// ServerSample holds each gauge's maximum over the servers at one time.
type ServerSample struct {
	Second    float64           `json:"second"`
	MaxGauges map[string]uint64 `json:"max_gauges"`
}

func (u *ServerUsage) getMaxGauge(name string) (value uint64) {
	for _, sample := range u.Samples {
		value = max(value, sample.MaxGauges[name])
	}
	return value
}

func (d *driver) listSampleOffsets() []time.Duration {
	offsets := []time.Duration{d.Duration}
	for offset := time.Duration(0); offset < d.Duration; offset += sampleInterval {
		offsets = append(offsets, offset)
	}
	if d.Fault.Kind != "" {
		offsets = append(offsets, max(0, d.Fault.At-faultSampleLead))
	}
	slices.Sort(offsets)
	return slices.Compact(offsets)
}

// sampleServers returns when the measurement ends or ctx is cancelled.
func (d *driver) sampleServers(ctx context.Context, schedule generator.Schedule) *ServerUsage {
	usage, previous := &ServerUsage{Counters: map[string]uint64{}}, map[uint32]*wire.NodeStatus{}
	var mutex sync.Mutex
	var fetches sync.WaitGroup // concurrent, so that a silent server does not delay the next sample
	for _, offset := range d.listSampleOffsets() {
		isActive := generator.SleepUntil(ctx, schedule.GetMeasurementStart().Add(offset))
		fetches.Go(func() {
			sampleCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), sampleTimeout)
			defer cancel()
			second := time.Since(schedule.GetMeasurementStart()).Seconds()
			answers := d.Caller.FetchStatuses(sampleCtx, d.layout)
			mutex.Lock()
			defer mutex.Unlock()
			usage.addSample(second, answers, previous)
		})
		if !isActive {
			break
		}
	}
	fetches.Wait()
	return usage
}

func (u *ServerUsage) addSample(second float64, answers map[uint32]status.Answer, previous map[uint32]*wire.NodeStatus) {
	sample := ServerSample{Second: second, MaxGauges: map[string]uint64{}}
	for server, answer := range answers {
		current, last := answer.Status, previous[server]
		if current == nil {
			continue
		}
		for name, value := range current.Gauges {
			sample.MaxGauges[name] = max(sample.MaxGauges[name], value)
		}
		for name, value := range current.Counters {
			switch {
			case last == nil:
			case last.Incarnation != current.Incarnation:
				u.Counters[name] += value
			case value > last.Counters[name]:
				u.Counters[name] += value - last.Counters[name]
			}
		}
		previous[server] = current
	}
	u.Samples = append(u.Samples, sample)
}
