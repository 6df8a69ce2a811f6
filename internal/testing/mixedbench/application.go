package mixedbench

import (
	"math"
	"math/rand/v2"
	"time"
)

// Bounds of a drawn application, which keep its load step near one second.
const (
	maxObjectCount      = 20_000
	maxDataBytes        = 16 << 20
	maxTransactionBytes = 4 << 20
)

// Application describes the data and the transactions of one seed.
//
// A cluster is a root and the members that it links to. A range is a set of slots under one {tag}, in
// which items are created and deleted in pairs. One more object holds settings, which are widely read.
type Application struct {
	Seed         uint64 `json:"seed"`
	ClientCount  int    `json:"clients"`
	ClusterCount int    `json:"clusters"`
	MemberCount  int    `json:"members_per_cluster"`
	MemberBytes  int    `json:"member_bytes"`
	// HasReferences stores links as references. Otherwise they are keys inside the root's value.
	HasReferences bool `json:"has_references"`
	// Skew is the Zipf exponent with which transactions choose clusters and ranges. Zero is uniform.
	Skew float64 `json:"skew"`
	// HotPeriod is the time between changes of the most popular clusters and ranges. Zero is never.
	HotPeriod time.Duration `json:"hot_period_ns"`
	// Locality is the fraction of transfers that stay inside one cluster.
	Locality float64 `json:"locality"`
	// DependentReadCount is the number of members that a transfer or a lookup reads in sequence.
	DependentReadCount int `json:"dependent_reads"`
	// IsKeyChosenByValue lets the value of each dependent read select the next key, so a rerun reads other keys.
	IsKeyChosenByValue bool `json:"key_chosen_by_value"`
	// IsRootAlwaysWritten makes a transfer inside one cluster write its root too.
	IsRootAlwaysWritten bool `json:"root_always_written"`
	// SettingsReadFraction is the fraction of transactions that read the settings.
	SettingsReadFraction float64 `json:"settings_read_fraction"`
	RangeCount           int     `json:"ranges"`
	// PairCount is the number of pairs of slots in a range. Half of them hold items at first.
	PairCount int    `json:"pairs_per_range"`
	ItemBytes int    `json:"item_bytes"`
	Kinds     []Kind `json:"kinds"`
}

// Kind is one kind of transaction of an Application.
type Kind struct {
	Name string `json:"name"`
	// Size is a number of clusters, or of pairs or items for a kind that uses a range.
	Size int `json:"size"`
	// ThinkTime passes between the reads and the end of a run of the transaction's function.
	ThinkTime time.Duration `json:"think_time_ns"`
	// ThinkingRun is the only run that spends ThinkTime, counted from 1. Zero: every run does.
	ThinkingRun int `json:"thinking_run,omitempty"`
	// Weight is the kind's share of the application's load, relative to the other kinds.
	Weight float64 `json:"weight"`
	// Rate is the number of arrivals per second, which AssignRates sets.
	Rate float64 `json:"rate"`
}

// GetTimeout returns the time after which a transaction of the kind has starved.
func (k Kind) GetTimeout() time.Duration { return 5*time.Second + 3*k.ThinkTime }

func chooseOne[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// drawLogUniform returns a number in [low, high] whose logarithm is uniform, or low if high is less.
func drawLogUniform(random *rand.Rand, low, high int) int {
	return int(math.Round(float64(low) * math.Pow(float64(max(low, high))/float64(low), random.Float64())))
}

// DrawApplication returns the application of seed, without rates.
func DrawApplication(seed uint64) Application {
	random := rand.New(rand.NewPCG(seed, 0x6d69786564))
	a := Application{
		Seed:                 seed,
		ClientCount:          drawLogUniform(random, 1, 128),
		MemberBytes:          drawLogUniform(random, 32, chooseOne(random, 512, 512, 4<<10, 64<<10)),
		ItemBytes:            drawLogUniform(random, 32, chooseOne(random, 200, 200, 16<<10)),
		HasReferences:        random.IntN(2) == 0,
		Skew:                 chooseOne(random, 0, 0.5, 0.8, 1, 1.2, 2),
		HotPeriod:            chooseOne(random, 0, 0, time.Second, 3*time.Second),
		Locality:             chooseOne(random, 0, 0.5, 0.9, 0.99, 1),
		DependentReadCount:   chooseOne(random, 1, 1, 2, 3, 6),
		IsKeyChosenByValue:   random.IntN(3) == 0,
		IsRootAlwaysWritten:  random.IntN(2) == 0,
		SettingsReadFraction: chooseOne(random, 0, 0, 0.2, 1),
	}
	objectCount := min(maxObjectCount, maxDataBytes/a.MemberBytes)
	a.MemberCount = drawLogUniform(random, 2, min(500, objectCount/8))
	a.ClusterCount = max(4, objectCount/a.MemberCount/chooseOne(random, 1, 1, 4, 16))
	a.PairCount = drawLogUniform(random, 16, min(maxObjectCount, maxTransactionBytes/a.ItemBytes))
	a.RangeCount = drawLogUniform(random, 1, min(maxObjectCount, maxDataBytes/a.ItemBytes)/a.PairCount)
	a.drawKinds(random)
	return a
}

func (a *Application) drawKinds(random *rand.Rand) {
	drawClusterCount := func(minObjects, maxObjects int) int {
		objectCount := min(drawLogUniform(random, minObjects, maxObjects), maxTransactionBytes/a.MemberBytes)
		return min(max(1, objectCount/(a.MemberCount+1)), a.ClusterCount)
	}
	drawMilliseconds := func(low, high int) time.Duration {
		return time.Duration(drawLogUniform(random, low, high)) * time.Millisecond
	}
	addKind := func(probability float64, kind Kind) {
		if kind.Weight = float64(drawLogUniform(random, 1, 10)); random.Float64() < probability {
			a.Kinds = append(a.Kinds, kind)
		}
	}
	addKind(1, Kind{Name: kindTransfer, Size: 1, ThinkTime: chooseOne(random, 0, 0, 0, drawMilliseconds(1, 10))})
	addKind(0.6, Kind{Name: kindLookup, Size: 1})
	addKind(0.4, Kind{Name: kindRelink, Size: 2})
	addKind(0.6, Kind{Name: kindView, Size: 1})
	addKind(0.4, Kind{Name: kindWideView, Size: drawClusterCount(200, maxObjectCount)})
	addKind(0.3, Kind{Name: kindSlowView, Size: drawClusterCount(10, 200), ThinkTime: drawMilliseconds(20, 1000)})
	addKind(0.3, Kind{Name: kindLargeUpdate, Size: drawClusterCount(100, 5000)})
	addKind(0.3, Kind{Name: kindSlowUpdate, Size: 1, ThinkTime: drawMilliseconds(20, 500)})
	addKind(0.7, Kind{Name: kindCreateDelete, Size: chooseOne(random, 1, 1, 1, 8)})
	addKind(0.3, Kind{Name: kindDequeue, Size: chooseOne(random, 1, 10)})
	addKind(0.5, Kind{Name: kindScan, Size: chooseOne(random, 0, max(10, a.PairCount/16))})
	addKind(0.3, Kind{Name: kindFirstPages, Size: chooseOne(random, 5, 20)})
	addKind(0.3, Kind{Name: kindAbsentKeys, Size: drawLogUniform(random, 10, 10_000)})
	addKind(math.Ceil(a.SettingsReadFraction)*0.7, Kind{Name: kindSettings})
}
