package main

import (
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

func (s sample) formatRange(format string, getFigure func(measurement) float64) string {
	figures := s.listSorted(getFigure)
	return fmt.Sprintf(format+" ("+format+"-"+format+")", s.getMedian(getFigure), figures[0], figures[len(s)-1])
}

// printTable prints one row per scenario, under the name of its system. "xN" is the number of transactions in flight.
func printTable(output io.Writer, measurements []measurement) error {
	var rows, previousSystem string
	for _, first := range measurements {
		if first.Round > 1 {
			break
		}
		if first.System != previousSystem {
			rows, previousSystem = rows+first.System+"\ttxn/s\tp50\tp99\tCPU\tdriver\n", first.System
		}
		var rounds sample
		var missCount int64
		for _, m := range measurements {
			if m.System == first.System && m.scenario == first.scenario {
				rounds, missCount = append(rounds, m), missCount+m.Summary.Misses
			}
		}
		rows += fmt.Sprintf(" %s\t%s\t%.2f\t%s\t%.0f\t%.0f", first.scenario, rounds.formatRange("%.0f", getRate),
			rounds.getMedian(func(m measurement) float64 { return float64(m.Summary.P50) }),
			rounds.formatRange("%.1f", func(m measurement) float64 { return float64(m.Summary.P99) }),
			rounds.getMedian(func(m measurement) float64 { return m.Servers }),
			rounds.getMedian(func(m measurement) float64 { return m.Driver }))
		if missCount > 0 {
			rows += fmt.Sprintf(" (%d misses)", missCount)
		}
		rows += "\n"
	}
	table := tabwriter.NewWriter(output, 0, 0, 1, ' ', 0)
	if _, err := io.WriteString(table, rows+"p50 and p99 in ms; CPU of the servers and the driver in us per commit\n"); err != nil {
		return err
	}
	return table.Flush()
}
