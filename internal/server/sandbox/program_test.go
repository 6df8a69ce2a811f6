package sandbox

import (
	"flag"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/dalmoor-freight/qgraph/function"
	"github.com/dalmoor-freight/qgraph/internal/admin/functionbuild"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

var isLong = flag.Bool("long", false, "also compile a module with large dependencies")

func TestProgramUsesProtobufButCannotReachTheNetwork(t *testing.T) {
	if !*isLong {
		t.Skip("needs -long")
	}
	f := newFixture(t)
	built, err := functionbuild.Build(t.Context(), "testdata/program")
	requireNoError(t, err)
	f.module, err = NewEngine(128<<20).Load(t.Context(), built.Code, nil)
	requireNoError(t, err)
	defer f.module.Release()
	t.Run("smallest server", func(t *testing.T) {
		module, err := NewEngine(0).Load(t.Context(), built.Code, nil)
		if knownbug.ExpectFailure(t, err); err == nil {
			module.Release()
		}
	})
	request, err := built.NewDeployRequest()
	requireNoError(t, err)
	t.Logf("the module has %d bytes, and %d compressed", len(built.Code), len(request.GetDeploy().Module))
	if result, err := f.callFunction("store-proto", "value"); result != "value" {
		t.Errorf("got %q and %v, expected the argument", result, err)
	}
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		t.Error("the function reached the test's HTTP server")
	}))
	defer server.Close()
	if _, err := f.callFunction("fetch", server.URL); function.GetCode(err) != function.CodeFailed {
		t.Errorf("got %v, expected the function's own error", err)
	}
}
