package status

import (
	"strings"
	"testing"
)

func TestDamagedReplicaDegradesItsShard(t *testing.T) {
	layout, answers := newHealthyCluster()
	for index, expected := range []string{"on s1 is damaged", "on s1, s2 is damaged", "Restore a backup"} {
		answers[uint32(index+1)].Status.Replicas[0].IsDamaged = true
		report := Aggregate(layout, answers)
		if text := report.FormatText(); report.Shards.Degraded != 1 || report.Tolerance.ServerCount != 0 || !strings.Contains(text, expected) {
			t.Errorf("expected one degraded shard, no tolerance and %q in:\n%s", expected, text)
		}
	}
}
