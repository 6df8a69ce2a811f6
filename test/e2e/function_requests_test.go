package e2e

import (
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/admin/functionbuild"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

func TestAbandonedFunctionChangeReplacesNoLaterOne(t *testing.T) {
	servers := clustertest.Start(t, newOneServerConfig(""))
	addressFlag := formatAddressFlag(servers)
	library := writeUserModule(t, "package fleet\n"+functionImports+`func init() { function.Register("f", echo) }`)
	module, err := functionbuild.Build(t.Context(), library)
	requireNoError(t, err)
	deployment, err := module.NewDeployRequest()
	requireNoError(t, err)
	removal := &wire.FunctionRequest{Operation: &wire.FunctionRequest_Remove{Remove: "f"}}
	sendRequest := func(request *wire.AdminRequest) *wire.AdminResponse {
		response, err := transport.CallAdmin(t.Context(), servers.GetAddresses()[0], "", transport.Options{}, request)
		requireNoError(t, err)
		return response
	}
	// prepareRequest does what a command does before it sends its change.
	prepareRequest := func(requestID uint64, change *wire.FunctionRequest) *wire.AdminRequest {
		version := sendRequest(&wire.AdminRequest{GetMetadataVersion: true}).MetadataVersion
		return &wire.AdminRequest{Functions: change, MetadataCondition: &wire.MetadataCondition{ExpectedVersion: version, RequestId: requestID}}
	}

	repeated := prepareRequest(1, deployment)
	for range 2 {
		if response := sendRequest(repeated); response.IsOutdated || response.Functions.Version != 1 {
			t.Fatalf("got %v, expected version 1 for each copy of the request", response)
		}
	}
	for _, test := range []struct {
		abandoned    *wire.FunctionRequest
		later        []string
		expectedList string
	}{
		{deployment, []string{"deploy", library}, `f +2 .*\n`}, {removal, []string{"deploy", library}, `f +3 .*\n`}, {deployment, []string{"remove", "f"}, ""},
	} {
		abandoned := prepareRequest(2, test.abandoned)
		expectSuccess(t, append([]string{"function", addressFlag}, test.later...)...)
		if !sendRequest(abandoned).IsOutdated {
			t.Errorf("a request that precedes %q was not refused", test.later)
		}
		sendRequest(repeated)
		expectFunctionList(t, test.expectedList, "function", "list", addressFlag)
	}
}
