package chaos

import (
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
	"github.com/dalmoor-freight/qgraph/internal/testing/invariants"
)

func TestPromisesHoldWithCallsAndDeployments(t *testing.T) {
	report, err := Run(t.Context(), Config{
		Cluster: devcluster.Config{
			Binary: clustertest.BuildBinary(t), ServerCount: chooseSize(3, 7), FaultTolerance: chooseSize(1, 2),
			ShardCount: 16, MemoryBytes: 256 << 20,
		},
		Faults:      chooseSize([]string{"kill", "pause"}, nil),
		Seed:        1,
		Duration:    chooseSize(15*time.Second, 5*time.Minute),
		Rate:        chooseSize(150.0, DefaultRate),
		ClientCount: 4,
		Load: invariants.Config{
			Workloads: []string{"list-append", "register", "bank", "idempotency"}, GroupCount: 1,
		},
		UsesCalls:       true,
		StallLimit:      chooseSize(time.Minute, DefaultStallLimit),
		OutputDirectory: t.TempDir(),
		Progress:        t.Output(),
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Log("\n" + report.Format())
	if err := report.Err(); err != nil {
		t.Error(err)
	}
	if len(report.Faults) == 0 || report.CallCount < 100 || report.MoveCount == 0 {
		t.Errorf("the run exercised too little: %d calls and %d moves", report.CallCount, report.MoveCount)
	}
}
