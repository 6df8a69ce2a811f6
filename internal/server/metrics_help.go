package server

import (
	_ "embed"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
)

// metricHelpLines has a line "NAME: HELP" for each counter and gauge of wire.NodeStatus.
//
//go:embed metrics_help.txt
var metricHelpLines string

var metricHelp = parseMetricHelp()

func parseMetricHelp() map[string]string {
	help := map[string]string{}
	for line := range strings.Lines(metricHelpLines) {
		name, text, _ := strings.Cut(strings.TrimSpace(line), ": ")
		help[name] = text
	}
	return help
}

var secondsByUnit = map[string]float64{"_microseconds": 1e-6, "_milliseconds": 1e-3}

// newStatusMetric converts a counter or gauge of wire.NodeStatus to the names and units of Prometheus.
func newStatusMetric(name string, kind prometheus.ValueType, count uint64) prometheus.Metric {
	exportedName, value := name, float64(count)
	for unit, seconds := range secondsByUnit {
		if stem, found := strings.CutSuffix(name, unit); found {
			exportedName, value = stem+"_seconds", value*seconds
		}
	}
	if kind == prometheus.CounterValue {
		exportedName += "_total"
	}
	return prometheus.MustNewConstMetric(prometheus.NewDesc(metricPrefix+exportedName, metricHelp[name], nil, nil), kind, value)
}
