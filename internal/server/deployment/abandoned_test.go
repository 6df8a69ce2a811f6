package deployment

import (
	"strings"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/admin/functionbuild"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// newReservedRequest returns the request to deploy code or, if that is empty, to remove the function f.
func (c *testCluster) newReservedRequest(index int, code string) *wire.FunctionRequest {
	c.t.Helper()
	request := &wire.FunctionRequest{Operation: &wire.FunctionRequest_Remove{Remove: "f"}}
	if code != "" {
		request, _ = (&functionbuild.Module{Code: []byte(code)}).NewDeployRequest()
	}
	reservation := &wire.FunctionRequest{Operation: &wire.FunctionRequest_ReserveSequence{ReserveSequence: true}}
	response, failure := c.getServer(index).HandleRequest(c.t.Context(), reservation)
	if failure != nil {
		c.t.Fatal(failure)
	}
	request.Sequence = response.Sequence
	return request
}

func (c *testCluster) mustHandleRequest(index int, request *wire.FunctionRequest) {
	c.t.Helper()
	if _, failure := c.getServer(index).HandleRequest(c.t.Context(), request); failure != nil {
		c.t.Fatal(failure)
	}
}

func TestAbandonedChangeReplacesNoLaterOne(t *testing.T) {
	for _, test := range []struct{ abandoned, later, expected string }{
		{"bad f", "good f", "good"}, {"", "good f", "good"}, {"bad f", "", "no function"},
	} {
		runWithCluster(t, func(t *testing.T, c *testCluster) {
			c.mustHandleRequest(0, c.newReservedRequest(0, "good f"))
			abandoned := c.newReservedRequest(0, test.abandoned)
			c.isolated.Store(0, true)
			later := c.newReservedRequest(1, test.later)
			c.mustHandleRequest(1, later)
			c.mustHandleRequest(2, later) // a repetition at another address
			c.isolated.Delete(0)
			if _, failure := c.getServer(0).HandleRequest(t.Context(), abandoned); !strings.Contains(failure.GetMessage(), "since this one began") {
				t.Errorf("the abandoned request %q returned %v, expected a refusal", test.abandoned, failure)
			}
			for index := range serverCount {
				c.expectLabel(index, "f", test.expected)
			}
		})
	}
}

// The first server is cut off between the compilation and the publication, so it stores the abandoned change.
func TestLaterChangePrevailsOverOneThatAnIsolatedServerHasStored(t *testing.T) {
	for _, labels := range [][2]string{{"a", "b"}, {"b", "a"}} { // either digest may be higher
		runWithCluster(t, func(t *testing.T, c *testCluster) {
			c.mustHandleRequest(0, c.newReservedRequest(0, labels[0]+" f"))
			digest := c.getServer(0).catalog.findModuleDigest("f")
			abandoned := c.newReservedRequest(0, labels[0]+" f")
			c.isolated.Store(0, true)
			c.mustHandleRequest(1, c.newReservedRequest(1, labels[1]+" f"))
			entries := []*wire.FunctionEntry{{Name: "f", Version: 2, ModuleDigest: digest}}
			if _, err := c.getServer(0).publishChange(t.Context(), entries, abandoned.Sequence); err == nil {
				t.Fatal("an isolated server has confirmed a change")
			}
			c.isolated.Delete(0)
			c.exchangeBatches()
			c.expectLabel(0, "f", labels[1])
			time.Sleep(10 * gossipInterval)
			for index := range serverCount {
				c.expectLabel(index, "f", labels[1])
			}
		})
	}
}
