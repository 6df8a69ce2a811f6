package e2e

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/net/auth"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
)

func TestOnlyItsCallerAndAnAdministratorResolveTheResultOfACall(t *testing.T) {
	c := startSecuredCluster(t)
	c.deployCallFunctions(t)
	finalCodes := []wire.Code{wire.Code_CODE_PERMISSION_DENIED}
	// sendAs repeats a request on new connections until it succeeds or fails with one of finalCodes. It acknowledges nothing.
	sendAs := func(name string, rights auth.Rights, buildRequest func(*wire.Welcome) *wire.Request) (response *wire.Response) {
		token, err := c.issuer.IssueToken(name, rights, time.Hour)
		requireNoError(t, err)
		waitUntil(t, func() error {
			conn, welcome, err := transport.Dial(newStepContext(t), c.servers[0].address, token, transport.Options{TLS: c.clientTLS})
			if err != nil {
				return err
			}
			defer conn.Close()
			response, err = conn.Call(newStepContext(t), c.servers[0].address, buildRequest(welcome))
			if refused, isRefused := errors.AsType[*transport.RefusedError](err); isRefused && slices.Contains(finalCodes, refused.Failure.Code) {
				response, err = &wire.Response{Failure: refused.Failure}, nil
			}
			return err
		})
		return response
	}
	callRight, call := auth.Rights{Call: []string{"*"}}, &wire.CallRequest{Name: "increment", Key: "tally", Argument: []byte("tally"), IgnoresLocation: true}
	result := sendAs("alice", callRight, func(welcome *wire.Welcome) *wire.Request {
		call.SetAttemptID(welcome.Time+uint64(time.Second.Microseconds()), rand.Uint64())
		return &wire.Request{Id: 1, Operation: &wire.Request_Call{Call: call}}
	}).GetCall().GetValue()
	if len(result) == 0 {
		t.Fatal("the call has no result")
	}
	for name, expected := range map[string]string{"alice": string(result), "operator": string(result), "bob": ""} {
		response := sendAs(name, auth.Rights{Call: callRight.Call, Admin: name == "operator"}, func(*wire.Welcome) *wire.Request {
			resolve := &wire.ResolveRequest{AttemptTime: call.AttemptTime, AttemptNonce: call.AttemptNonce, Participants: []uint32{call.Shard}}
			return &wire.Request{Id: 1, Operation: &wire.Request_Resolve{Resolve: resolve}}
		})
		if string(response.GetCall().GetValue()) != expected || (response.Failure != nil) != (name == "bob") {
			t.Errorf("%s has got %v, expected the result %s", name, response, expected)
		}
	}

	// Any caller may abort an undecided call whose text it has. The call then has no effect, and its own caller learns that.
	late := call.CloneVT()
	late.SetAttemptID(call.AttemptTime, rand.Uint64())
	buildResolve := func(*wire.Welcome) *wire.Request {
		resolve := &wire.ResolveRequest{AttemptTime: late.AttemptTime, AttemptNonce: late.AttemptNonce, Participants: []uint32{late.Shard}}
		return &wire.Request{Id: 1, Operation: &wire.Request_Resolve{Resolve: resolve}}
	}
	expectAbort := func(name string) {
		if response := sendAs(name, callRight, buildResolve); response.Failure != nil || response.Committed {
			t.Errorf("%s has got %v, expected an aborted call", name, response)
		}
	}
	expectAbort("bob")
	finalCodes = append(finalCodes, wire.Code_CODE_IN_DOUBT) // the client then resolves
	if response := sendAs("alice", callRight, func(*wire.Welcome) *wire.Request {
		return &wire.Request{Id: 1, Operation: &wire.Request_Call{Call: late}}
	}); response.Failure == nil {
		t.Errorf("the aborted call has got %v, expected a failure", response)
	}
	finalCodes = finalCodes[:1]
	expectAbort("alice")
	expectSameText(t, strings.TrimSpace(expectSuccess(t, c.addCredentials("get", "tally", "--address", c.servers[0].address)...)), string(result))
}
