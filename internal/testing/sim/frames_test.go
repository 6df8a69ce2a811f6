package sim

import (
	"testing"
	"time"
)

// Queries for watermarks would cost each pair of servers six frames a second.
func TestLargeClusterForgetsWithoutQueries(t *testing.T) {
	t.Parallel()
	var s *simulation
	contentionScenario{
		fleet: "large", serverCount: maxServerCount, clientCount: 20, rate: 400, duration: 4 * time.Second,
		hopLatency: dataCenterHop, syncLatency: dataCenterSync, prepare: func(prepared *simulation) { s = prepared },
	}.measure(t)
	forgotten, retained, queries := s.counters["records_forgotten"], s.counters["records_retained"], s.counters["watermark_queries"]
	if forgotten == 0 || retained > 0 || queries > 0 {
		t.Errorf("%d records were forgotten and %d retained, with %d watermark queries; expected all to be forgotten with none", forgotten, retained, queries)
	}
}
