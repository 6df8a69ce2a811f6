package e2e

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/admin/functionbuild"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/functionstore"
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

func TestLargestModuleIsReadFromItsObjects(t *testing.T) {
	servers := clustertest.Start(t, newOneServerConfig(""))
	module, err := functionbuild.Build(t.Context(), writeUserModule(t, "package fleet\n"+functionImports+`func init() { function.Register("f", echo) }`))
	requireNoError(t, err)
	request, err := module.NewDeployRequest()
	requireNoError(t, err)
	// A custom section with an empty name, which cannot be compressed, leaves the module just below the limit.
	padding := make([]byte, functionstore.MaxModuleBytes-len(request.GetDeploy().Module)-64<<10)
	_, _ = rand.NewChaCha8([32]byte{}).Read(padding[1:]) // it never fails
	module.Code = append(binary.AppendUvarint(append(module.Code, 0), uint64(len(padding))), padding...)
	requireNoError(t, module.Deploy(t.Context(), servers.GetCaller(), servers.GetAddresses()))

	paths, err := filepath.Glob(filepath.Join(servers.GetServers()[0].DataDirectory, "functions", "*.wasm.zst"))
	if len(paths) != 1 {
		t.Fatalf("got the files %q and %v, expected one module", paths, err)
	}
	requireNoError(t, errors.Join(servers.Kill(0), os.Remove(paths[0]), servers.Restart(0)))
	requireNoError(t, servers.WaitUntilReady(newStepContext(t)))
	client := connectTo(t, servers, 0)
	waitUntil(t, func() error {
		_, err := client.Call(newStepContext(t), "f", "key", nil)
		return err
	})
}
