// Command plot draws reports of `qgraph bench --json` as SVG.
//
//	plot latency OUTPUT.svg REPORT...   percentiles against throughput, one report per rate
//	plot scaling OUTPUT.svg REPORT...   throughput against servers, one report per cluster size
//	plot timeline OUTPUT.svg REPORT     the p99 of each second
//
// `plot comparison OUTPUT.svg FILE` draws the p99 against throughput of each idiom, from the file of `compare -json`.
package main

import (
	"cmp"
	"errors"
	"fmt"
	"log"
	"maps"
	"math"
	"os"
	"slices"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/plotutil"
	"gonum.org/v1/plot/vg"

	"github.com/dalmoor-freight/qgraph/internal/testing/bench"
	"github.com/dalmoor-freight/qgraph/internal/testing/bench/generator"
)

// drawer draws the files at inputPaths on chart.
type drawer func(chart *plot.Plot, inputPaths []string) error

var drawers = map[string]drawer{
	"latency":    newReportDrawer(drawLatency),
	"scaling":    newReportDrawer(drawScaling),
	"timeline":   newReportDrawer(drawTimeline),
	"comparison": drawComparison,
}

func main() {
	log.SetFlags(0)
	if len(os.Args) < 4 || drawers[os.Args[1]] == nil {
		log.Fatal("usage: plot latency|scaling|timeline|comparison OUTPUT.svg INPUT.json...")
	}
	if err := writePlot(drawers[os.Args[1]], os.Args[2], os.Args[3:]); err != nil {
		log.Fatal(err)
	}
}

func writePlot(draw drawer, outputPath string, inputPaths []string) error {
	chart := plot.New()
	chart.Legend.Top, chart.Legend.Left = true, true
	chart.Add(plotter.NewGrid())
	if err := draw(chart, inputPaths); err != nil {
		return err
	}
	return chart.Save(18*vg.Centimeter, 10*vg.Centimeter, outputPath)
}

// newReportDrawer returns a drawer that passes its inputs to draw as reports of `qgraph bench`.
func newReportDrawer(draw func(*plot.Plot, []*bench.Report) error) drawer {
	return func(chart *plot.Plot, reportPaths []string) error {
		var reports []*bench.Report
		for _, path := range reportPaths {
			report, err := bench.ReadReport(path)
			if err != nil {
				return err
			}
			if report.Run == nil {
				return fmt.Errorf("%s has no run step", path)
			}
			reports = append(reports, report)
		}
		return draw(chart, reports)
	}
}

// appendLatency omits a miss and an empty histogram, which a logarithmic axis cannot show.
func appendLatency(points plotter.XYs, x float64, latency generator.Milliseconds) plotter.XYs {
	if latency.IsMiss() || latency <= 0 {
		return points
	}
	return append(points, plotter.XY{X: x, Y: float64(latency)})
}

// addLatencyLines draws lines on a logarithmic axis that spans whole powers of ten.
func addLatencyLines(chart *plot.Plot, lines map[string]plotter.XYs) error {
	var arguments []any
	for _, name := range slices.Sorted(maps.Keys(lines)) {
		if len(lines[name]) > 0 {
			arguments = append(arguments, name, lines[name])
		}
	}
	if arguments == nil {
		return errors.New("the reports hold no latency")
	}
	chart.Y.Scale, chart.Y.Tick.Marker = plot.LogScale{}, plot.LogTicks{Prec: -1}
	err := plotutil.AddLinePoints(chart, arguments...)
	chart.X.Min = 0
	chart.Y.Min, chart.Y.Max = math.Pow(10, math.Floor(math.Log10(chart.Y.Min))), math.Pow(10, math.Floor(math.Log10(chart.Y.Max))+1)
	return err
}

func drawLatency(chart *plot.Plot, reports []*bench.Report) error {
	slices.SortFunc(reports, func(a, b *bench.Report) int {
		return cmp.Or(cmp.Compare(a.Settings.Rate, b.Settings.Rate), cmp.Compare(a.Settings.Concurrency, b.Settings.Concurrency))
	})
	lines := map[string]plotter.XYs{}
	for _, report := range reports {
		all := report.GetMainSeries()
		latencies := map[string]generator.Milliseconds{"p50": all.P50, "p99": all.P99, "p99.9": all.P999}
		if hot := report.Run.Series["reassign_hot"]; hot != nil {
			latencies["p99, hot depots"] = hot.P99
		}
		for name, latency := range latencies {
			lines[name] = appendLatency(lines[name], all.PerSecond, latency)
		}
	}
	chart.Title.Text = fmt.Sprintf("%s on %d servers", reports[0].Settings.Workload, reports[0].ServerCount)
	chart.X.Label.Text, chart.Y.Label.Text = "transactions per second", "latency (ms)"
	return addLatencyLines(chart, lines)
}

func drawScaling(chart *plot.Plot, reports []*bench.Report) error {
	slices.SortFunc(reports, func(a, b *bench.Report) int { return cmp.Compare(a.ServerCount, b.ServerCount) })
	var measured, linear plotter.XYs
	perServer := reports[0].GetMainSeries().PerSecond / float64(reports[0].ServerCount)
	for _, report := range reports {
		serverCount := float64(report.ServerCount)
		measured = append(measured, plotter.XY{X: serverCount, Y: report.GetMainSeries().PerSecond})
		linear = append(linear, plotter.XY{X: serverCount, Y: perServer * serverCount})
	}
	chart.Title.Text, chart.X.Label.Text, chart.Y.Label.Text = reports[0].Settings.Workload, "servers", "transactions per second"
	err := plotutil.AddLinePoints(chart, "measured", measured, "linear", linear)
	chart.X.Min, chart.Y.Min = 0, 0
	return err
}

func drawTimeline(chart *plot.Plot, reports []*bench.Report) error {
	if len(reports) != 1 {
		return fmt.Errorf("timeline takes one report, got %d", len(reports))
	}
	lines := map[string]plotter.XYs{}
	for name, series := range reports[0].Run.Series {
		for index, second := range series.Timeline {
			lines[name] = appendLatency(lines[name], float64(index), second.P99)
		}
	}
	chart.Title.Text = fmt.Sprintf("%s on %d servers", reports[0].Settings.Workload, reports[0].ServerCount)
	chart.X.Label.Text, chart.Y.Label.Text = "second", "p99 (ms)"
	return addLatencyLines(chart, lines)
}
