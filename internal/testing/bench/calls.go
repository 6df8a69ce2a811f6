package bench

import (
	"context"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/admin/functionbuild"
	"github.com/dalmoor-freight/qgraph/internal/testing/bench/dispatch"
	"github.com/dalmoor-freight/qgraph/internal/testing/bench/generator"
)

// deployFunction installs package dispatch, if the run needs it. Of several parts, the first does.
func (d *driver) deployFunction(ctx context.Context) error {
	if !d.Call || d.IsDeployed || d.Part.Number != 1 {
		return nil
	}
	d.printProgress("deploying %s", dispatch.FunctionName)
	module, err := functionbuild.BuildOwnPackage(ctx, "internal/testing/bench/dispatch")
	if err != nil {
		return err
	}
	return module.Deploy(ctx, d.Caller, d.Client.Addresses)
}

// measureCall runs input as a function call. Its attempts are the runs on the server.
func (d *driver) measureCall(ctx context.Context, client *qgraph.Client, input *dispatch.Request) generator.Outcome {
	var stats qgraph.Stats
	input.Keys[0] = input.GetCallKey() // the only key that the client knows
	result, err := client.Call(ctx, dispatch.FunctionName, input.Keys[0], input.Encode(), qgraph.WithStats(&stats))
	if len(result) > 0 {
		d.roster.SetTrucks(input.DepotPair[0], dispatch.DecodeResult(result))
	}
	return convertStats(&stats, err)
}
