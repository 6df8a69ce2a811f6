package mixedbench

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// Scenario is a fixed application with two kinds. The first writes busy objects, and the second disturbs it.
type Scenario struct {
	Name        string
	Application Application
}

// singleRankSkew is a Zipf exponent with which practically every transaction chooses the first rank.
const singleRankSkew = 30

func newScenario(name string, a Application, writers, disturbance Kind) Scenario {
	a.ClientCount, a.MemberBytes, a.ItemBytes, a.Locality, a.DependentReadCount = 50, 200, 200, 1, 1
	a.MemberCount, a.ClusterCount = 9, max(4, a.ClusterCount)
	a.RangeCount, a.PairCount, a.Kinds = max(1, a.RangeCount), max(16, a.PairCount), []Kind{writers, disturbance}
	return Scenario{Name: name, Application: a}
}

// newViewScenario returns views of all objectCount objects, beside 500 transfers a second between them.
func newViewScenario(name string, objectCount int, hasReferences bool, view Kind) Scenario {
	view.Name, view.Size = kindWideView, objectCount/10
	a := Application{ClusterCount: view.Size, HasReferences: hasReferences}
	return newScenario(name, a, Kind{Name: kindTransfer, Rate: 500}, view)
}

// newHotScenario returns disturbance beside 400 transfers a second that write one root, in 5,000 objects.
func newHotScenario(name string, hotPeriod time.Duration, disturbance Kind) Scenario {
	a := Application{ClusterCount: 500, HasReferences: true, Skew: singleRankSkew, HotPeriod: hotPeriod, IsRootAlwaysWritten: true}
	return newScenario(name, a, Kind{Name: kindTransfer, Rate: 400}, disturbance)
}

func listScenarios() []Scenario {
	newChurn := func(rate float64) Kind { return Kind{Name: kindCreateDelete, Size: 1, Rate: rate} }
	const stallTime = 500 * time.Millisecond
	return []Scenario{
		newViewScenario("view-100", 100, false, Kind{Rate: 5}),
		newViewScenario("view-2000", 2000, false, Kind{Rate: 5}),
		newViewScenario("view-20000", 20_000, false, Kind{Rate: 1}),
		newViewScenario("traverse-2000", 2000, true, Kind{Rate: 5}),
		newViewScenario("slow-view", 60, false, Kind{Rate: 1, ThinkTime: 2 * time.Second}),
		newScenario("first-pages", Application{RangeCount: 16, PairCount: 100}, newChurn(500),
			Kind{Name: kindFirstPages, Size: 20, Rate: 5}),
		newScenario("scan-20000", Application{PairCount: 20_000}, newChurn(100), Kind{Name: kindScan, Rate: 1}),
		newScenario("absent-keys", Application{PairCount: 1000}, newChurn(100),
			Kind{Name: kindAbsentKeys, Size: 10_000, Rate: 1}),
		newHotScenario("moving-hot-set", 2*time.Second, Kind{Name: kindView, Size: 1, Rate: 100}),
		newHotScenario("thinking-client", 0, Kind{Name: kindSlowUpdate, Rate: 2, ThinkTime: stallTime, ThinkingRun: 1}),
		newHotScenario("stalled-client", 0, Kind{Name: kindSlowUpdate, Rate: 2, ThinkTime: stallTime, ThinkingRun: 2}),
		newHotScenario("large-update", 0, Kind{Name: kindLargeUpdate, Size: 500, Rate: 1}),
		newHotScenario("overloaded-object", 0, Kind{Name: kindOverload, Rate: 20_000}),
	}
}

// ListScenarioNames returns the names that FindScenarios accepts.
func ListScenarioNames() (names []string) {
	for _, scenario := range listScenarios() {
		names = append(names, scenario.Name)
	}
	return names
}

// FindScenarios returns the scenarios with the given names, or all if names is empty.
func FindScenarios(names []string) (scenarios []Scenario, err error) {
	if len(names) == 0 {
		return listScenarios(), nil
	}
	for _, name := range names {
		index := slices.Index(ListScenarioNames(), name)
		if index < 0 {
			return nil, fmt.Errorf("unknown scenario %q: expected one of %s", name, strings.Join(ListScenarioNames(), ", "))
		}
		scenarios = append(scenarios, listScenarios()[index])
	}
	return scenarios, nil
}

// ScenarioResult holds a run without the scenario's disturbance, and one with it.
type ScenarioResult struct {
	Name        string      `json:"name"`
	Undisturbed *SeedResult `json:"undisturbed"`
	Disturbed   *SeedResult `json:"disturbed"`
}

// FormatScenarios returns a row for each scenario.
func (r *Report) FormatScenarios() string {
	var text strings.Builder
	const rowFormat = "%-17v %6v %6v %6v %5.3v %13v %13v %v\n"
	fmt.Fprintf(&text, "%d servers, %.0f reassignments/s; times in ms; each p99 is without/with the disturbance\n",
		r.ServerCount, r.Capacity/2)
	fmt.Fprintf(&text, strings.Replace(rowFormat, ".3", "", 1),
		"", "idle", "p50", "max", "runs", "writers' p99", "reassign p99", "misses")
	for _, scenario := range r.Scenarios {
		before, after := scenario.Undisturbed.Kinds, scenario.Disturbed.Kinds
		reassign, writers, disturbance := after[0], after[1], after[2]
		fmt.Fprintf(&text, rowFormat, scenario.Name, disturbance.IdleLatency, disturbance.P50, disturbance.Max,
			disturbance.AttemptsPerCommit, fmt.Sprint(before[1].P99, "/", writers.P99),
			fmt.Sprint(before[0].P99, "/", reassign.P99), fmt.Sprint(disturbance.Misses, "/", writers.Misses, "/", reassign.Misses))
	}
	return text.String() + r.formatInvariants()
}
