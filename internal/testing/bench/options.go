// Package bench runs the benchmarks of `qgraph bench` through the public client.
package bench

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/client/status"
	"github.com/dalmoor-freight/qgraph/internal/testing/bench/fleet"
	"github.com/dalmoor-freight/qgraph/internal/testing/bench/generator"
)

// The workloads.
const (
	Reassign = "reassign"
	Regional = "regional"
	Hot      = "hot"
	Board    = "board"
	Churn    = "churn"
	Soak     = "soak"
)

// The steps of a benchmark, in order.
const (
	StepLoad  = "load"
	StepRun   = "run"
	StepCheck = "check"
)

// Settings are the options that a Report repeats. Rates and counts are those of this process.
type Settings struct {
	Workload string `json:"workload"`
	// Counters replaces the read-modify-write of trucks and depots by server-evaluated operations.
	Counters bool `json:"counters"`
	// Call runs each reassignment as a deployed function.
	Call bool `json:"call"`
	// IsDeployed omits the deployment of that function, which an earlier run has made.
	IsDeployed bool `json:"-"`
	// JSONValues decodes and encodes each changed value, instead of editing its bytes.
	JSONValues bool `json:"json_values"`
	// Rate is the number of arrivals per second. Zero selects a closed loop of Concurrency workers.
	Rate        float64 `json:"rate"`
	Concurrency int     `json:"concurrency"`
	ClientCount int     `json:"clients"`
	// ClientRoundTrip is added to the round trip between each client and its server.
	ClientRoundTrip time.Duration `json:"client_round_trip_ns"`
	WarmUp          time.Duration `json:"warm_up_ns"`
	Duration        time.Duration `json:"duration_ns"`
	HotFraction     float64       `json:"hot_fraction"`
	HotUniform      bool          `json:"hot_uniform"`
	HotPeriod       time.Duration `json:"hot_period_ns"`
	// Timeout is the deadline of a reassignment, past which it is a miss. Zero is none.
	Timeout time.Duration `json:"timeout_ns"`
	// SingleDepot makes every reassignment choose depot 0.
	SingleDepot bool `json:"single_depot"`
	// Of the regional transactions, these fractions move a shipment, or a truck, to another depot.
	TransferFraction      float64 `json:"transfer_fraction"`
	TruckTransferFraction float64 `json:"truck_transfer_fraction"`
	// Dispatchers lets a client that watches the depot make each regional transaction.
	Dispatchers bool `json:"dispatchers"`
	// WarmCache makes each client read the whole fleet before the warm-up.
	WarmCache bool `json:"warm_cache"`
	// WideRate is the number of 1,000-object writes per second.
	WideRate float64 `json:"wide_rate"`
	// ViewRate is the number of traversals per second. Each starts at 1 to MaxViewDepots depots.
	ViewRate      float64 `json:"view_rate"`
	MaxViewDepots int     `json:"max_view_depots"`
	PositionRate  float64 `json:"position_rate"`
	WatcherCount  int     `json:"watchers"`
	// Audit adds a client that watches every truck, if the fleet has at most 10,000.
	Audit bool `json:"audit"`
	// Conditions describe the injected network of a local cluster.
	Latency time.Duration `json:"injected_latency_ns"`
	Jitter  time.Duration `json:"injected_jitter_ns"`
	Loss    float64       `json:"injected_loss"`
}

// Options configure Execute. Start from NewOptions.
type Options struct {
	Settings
	// Client is the template of every client. Its Addresses are used to find all servers.
	Client qgraph.Config
	Caller status.Caller
	// CacheBytes is the cache of each client. Zero: a share of 2 GiB.
	CacheBytes int
	// Local is the cluster, if it runs on this machine. Injected faults need it.
	Local *devcluster.Cluster

	Steps []string
	Part  Part
	// StartAt, if set, is when the warm-up begins, so that several parts run at the same time.
	StartAt time.Time
	// StartSignal, if set, names the run. Its warm-up begins once all parts with that name are ready.
	StartSignal string
	// Settle runs the load before the warm-up until automatic placement has settled, for at most SettleTimeout.
	Settle        bool
	SettleTimeout time.Duration
	// DataSet is what the load step writes. Without that step it is read from the cluster.
	DataSet   DataSet
	KeyPrefix string
	// BulkConcurrency is the number of concurrent transactions in the load and check steps.
	BulkConcurrency int
	MaxInFlight     int
	DrainTimeout    time.Duration
	Fault           Fault
	// ExtraStreams run beside the workload's own, and each adds its series to the report.
	ExtraStreams []generator.Stream

	// Progress receives progress messages, and if Live is set the figures of each second.
	Progress io.Writer
	Live     bool
}

// DataSet describes the loaded objects.
type DataSet struct {
	fleet.Fleet
	// HasReferences links depots to trucks, and trucks and shipments to each other.
	HasReferences bool `json:"has_references"`
	// HasGroups declares each depot, its trucks and their shipments as a group.
	HasGroups bool `json:"has_groups"`
}

// NewOptions returns the defaults of the named workload.
func NewOptions(name string) Options {
	small, _ := fleet.FindPreset("small")
	options := Options{
		Settings: Settings{
			Workload: name, Concurrency: 256, ClientCount: 20, WarmUp: 3 * time.Second, Duration: 10 * time.Second,
			HotFraction: fleet.DefaultDistribution.HotFraction, HotPeriod: fleet.DefaultDistribution.HotPeriod,
		},
		Steps: []string{StepLoad, StepRun, StepCheck}, Part: Part{Number: 1, Count: 1},
		DataSet: DataSet{Fleet: small}, KeyPrefix: "bench/",
		BulkConcurrency: 32, MaxInFlight: 50_000, DrainTimeout: 10 * time.Second, SettleTimeout: 5 * time.Minute,
		Fault: Fault{At: 3 * time.Second, Count: 2}, Progress: io.Discard,
	}
	switch name {
	case Hot:
		options.Concurrency, options.ClientCount = 64, 64
		options.SingleDepot = true
	case Regional:
		options.DataSet.HasReferences = true
		options.ClientCount, options.Timeout, options.MaxViewDepots = 64, 3*time.Second, 1
		options.TransferFraction, options.TruckTransferFraction = 0.1, 0.001
	case Board:
		options.DataSet.HasReferences = true
		options.Rate, options.ViewRate, options.MaxViewDepots, options.PositionRate = 2000, 100, 7, 2000
		options.WatcherCount, options.Audit = 200, true
	case Soak:
		options.Rate, options.Duration = 1000, time.Hour
	case Churn:
		options.Concurrency, options.WideRate = 32, 0.5
	}
	return options
}

// UsesFleet reports whether workload runs on the fleet's data set, instead of on buckets of orders.
func UsesFleet(workload string) bool { return workload != Churn && workload != Soak }

func (o *Options) hasStep(step string) bool { return slices.Contains(o.Steps, step) }

// Validate returns an error that names an unusable option.
func (o *Options) Validate() error {
	for _, step := range o.Steps {
		if step != StepLoad && step != StepRun && step != StepCheck {
			return fmt.Errorf("unknown step %q: expected load, run or check", step)
		}
	}
	switch {
	case !slices.Contains([]string{Reassign, Regional, Hot, Board, Churn, Soak}, o.Workload):
		return fmt.Errorf("unknown workload %q: expected reassign, regional, hot, board, churn or soak", o.Workload)
	case min(o.Concurrency, o.ClientCount, o.BulkConcurrency, o.MaxInFlight, len(o.Steps)) < 1 || o.Duration <= 0:
		return errors.New("--concurrency, --clients, --bulk-concurrency, --max-in-flight and --duration must be positive, and --steps not empty")
	case !(min(o.Rate, o.WideRate, o.ViewRate, o.PositionRate) >= 0) || !(max(o.Rate, o.WideRate, o.ViewRate, o.PositionRate) <= 1e8):
		return errors.New("rates must be between 0 and 100,000,000 per second")
	case min(o.Timeout, o.WarmUp, o.HotPeriod, o.ClientRoundTrip, o.DrainTimeout, o.SettleTimeout) < 0 || o.WatcherCount < 0:
		return errors.New("durations and --watchers must not be negative")
	case !(o.HotFraction >= 0 && o.HotFraction <= 1):
		return fmt.Errorf("--hot-fraction (%g) must be between 0 and 1", o.HotFraction)
	case !(min(o.TransferFraction, o.TruckTransferFraction) >= 0 && max(o.TransferFraction, o.TruckTransferFraction) <= 1):
		return errors.New("--transfer-fraction and --truck-transfer-fraction must be between 0 and 1")
	case o.Settle && o.Part.Count > 1:
		return errors.New("--settle cannot be used with --part; use a longer --warm-up, or an earlier run")
	case o.StartSignal != "" && !o.StartAt.IsZero():
		return errors.New("--start-signal cannot be used with --start-at")
	case o.Dispatchers && o.WatcherCount == 0:
		return errors.New("--dispatchers needs --watchers")
	case o.ViewRate > 0 && o.MaxViewDepots < 1:
		return fmt.Errorf("--view-depots (%d) must be positive", o.MaxViewDepots)
	case o.Part.Count > 1 && len(o.Steps) > 1:
		return errors.New("--part needs a single step in --steps, because all parts must finish a step before the next starts")
	}
	return errors.Join(o.DataSet.Validate(), o.Fault.validate(o.Duration))
}

// Part selects one of Count equal shares of the work. Number counts from 1.
type Part struct {
	Number int `json:"number"`
	Count  int `json:"count"`
}

// String implements pflag.Value.
func (p *Part) String() string { return fmt.Sprintf("%d/%d", p.Number, p.Count) }

// Type implements pflag.Value.
func (p *Part) Type() string { return "I/N" }

// Set implements pflag.Value.
func (p *Part) Set(text string) error {
	if _, err := fmt.Sscanf(text, "%d/%d", &p.Number, &p.Count); err != nil || p.String() != text || p.Number < 1 || p.Number > p.Count {
		return fmt.Errorf("expected I/N with 1 <= I <= N, got %q", text)
	}
	return nil
}

// getRange returns this part's share [start, end) of [0, total).
func (p *Part) getRange(total int64) (start, end int64) {
	return total * int64(p.Number-1) / int64(p.Count), total * int64(p.Number) / int64(p.Count)
}
