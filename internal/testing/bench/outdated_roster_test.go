package bench

import (
	"testing"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/testing/bench/dispatch"
)

// After a truck has changed depot, an outdated roster can name it as the other depot's truck too.
func TestTransferFromATruckToItselfKeepsTheInvariants(t *testing.T) {
	options := newTestOptions(startCluster(t), Regional)
	options.Steps = []string{StepLoad}
	mustExecute(t, options)
	client, err := qgraph.Connect(t.Context(), options.Client)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = client.Close() }()
	request := dispatch.Request{
		Schema: *(&driver{Options: options}).getSchema(), Kind: dispatch.MoveBetweenTrucks,
		DepotPair: [2]int64{0, 1}, RosterLength: options.DataSet.Trucks / options.DataSet.Depots,
	}
	err = client.Update(t.Context(), func(tx *qgraph.Tx) error {
		_, err := request.Execute(tx)
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	options.Steps = []string{StepCheck}
	if report := mustExecute(t, options); report.Invariants != "hold" {
		t.Errorf("Invariants = %q, expected \"hold\"", report.Invariants)
	}
}
