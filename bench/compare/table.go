package main

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
)

// sample is one scenario's measurements over all rounds.
type sample []measurement

func getRate(m measurement) float64 { return m.Summary.PerSecond }

func (s sample) listSorted(getFigure func(measurement) float64) (figures []float64) {
	for _, m := range s {
		figures = append(figures, getFigure(m))
	}
	slices.Sort(figures)
	return figures
}

func (s sample) getMedian(getFigure func(measurement) float64) float64 {
	figures := s.listSorted(getFigure)
	return (figures[(len(s)-1)/2] + figures[len(s)/2]) / 2
}

func (s sample) formatRange(decimalCount int, getFigure func(measurement) float64) string {
	figures := s.listSorted(getFigure)
	return fmt.Sprintf("%.*f (%.*f-%.*f)", decimalCount, s.getMedian(getFigure), decimalCount, figures[0], decimalCount, figures[len(s)-1])
}

// printTable prints one row per system and idiom.
func printTable(output io.Writer, measurements []measurement) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	rows := "\tmax txn/s\tin flight\tp99 ms\tCPU us\t1 client p50 ms\tone depot txn/s\tattempts\tmisses\n"
	var printed []string
	for _, m := range measurements {
		if name := m.System + " " + m.Idiom; !slices.Contains(printed, name) {
			printed = append(printed, name)
			rows += name + "\t" + formatRow(measurements, m.System, m.Idiom)
		}
	}
	if _, err := io.WriteString(table, rows); err != nil {
		return err
	}
	return table.Flush()
}

func formatRow(measurements []measurement, system, idiom string) string {
	samples, missCount := map[scenario]sample{}, int64(0)
	for _, m := range measurements {
		if m.System == system && m.Idiom == idiom {
			samples[m.scenario] = append(samples[m.scenario], m)
			missCount += m.Summary.Misses
		}
	}
	var levels []sample
	for scenario, level := range samples {
		if !scenario.SingleDepot {
			levels = append(levels, level)
		}
	}
	best := slices.MaxFunc(levels, func(a, b sample) int { return cmp.Compare(a.getMedian(getRate), b.getMedian(getRate)) })
	single, hot := samples[scenario{idiom, 1, false}], samples[scenario{idiom, hotConcurrency, true}]
	return fmt.Sprintf("%s\t%d\t%.0f\t%.0f\t%s\t%s\t%.2f\t%d\n",
		best.formatRange(0, getRate), best[0].Concurrency,
		best.getMedian(func(m measurement) float64 { return float64(m.Summary.P99) }),
		best.getMedian(func(m measurement) float64 { return m.CPUMicrosecondsPerCommit }),
		single.formatRange(2, func(m measurement) float64 { return float64(m.Summary.P50) }),
		hot.formatRange(0, getRate), hot.getMedian(func(m measurement) float64 { return m.Summary.AttemptsPerCommit }), missCount)
}
