package main

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"slices"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"

	"github.com/dalmoor-freight/qgraph/internal/testing/bench/generator"
)

// measurement has the fields of an element of `compare -json` that the plot uses.
type measurement struct {
	System      string            `json:"system"`
	Idiom       string            `json:"idiom"`
	Concurrency int               `json:"concurrency"`
	SingleDepot bool              `json:"single_depot"`
	Summary     generator.Summary `json:"summary"`
}

// drawComparison draws one line per system and idiom, with the medians of each concurrency. It omits the runs on a single depot.
func drawComparison(chart *plot.Plot, inputPaths []string) error {
	if len(inputPaths) != 1 {
		return fmt.Errorf("comparison takes one file, got %d", len(inputPaths))
	}
	data, err := os.ReadFile(inputPaths[0])
	if err != nil {
		return err
	}
	var measurements []measurement
	if err := json.Unmarshal(data, &measurements); err != nil {
		return fmt.Errorf("%s: %w", inputPaths[0], err)
	}
	roundsByLine := map[string]map[int][]generator.Summary{}
	for _, m := range slices.DeleteFunc(measurements, func(m measurement) bool { return m.SingleDepot }) {
		name := m.System + ", " + m.Idiom
		if roundsByLine[name] == nil {
			roundsByLine[name] = map[int][]generator.Summary{}
		}
		roundsByLine[name][m.Concurrency] = append(roundsByLine[name][m.Concurrency], m.Summary)
	}
	lines := map[string]plotter.XYs{}
	for name, roundsByConcurrency := range roundsByLine {
		for _, concurrency := range slices.Sorted(maps.Keys(roundsByConcurrency)) {
			var rates []float64
			var latencies []generator.Milliseconds
			for _, round := range roundsByConcurrency[concurrency] {
				rates, latencies = append(rates, round.PerSecond), append(latencies, round.P99)
			}
			lines[name] = appendLatency(lines[name], computeMedian(rates), computeMedian(latencies))
		}
	}
	chart.X.Label.Text, chart.Y.Label.Text = "transactions per second", "p99 (ms)"
	return addLatencyLines(chart, lines)
}

func computeMedian[T ~float64](values []T) T {
	slices.Sort(values)
	return (values[(len(values)-1)/2] + values[len(values)/2]) / 2
}
