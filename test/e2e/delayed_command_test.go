package e2e

import (
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/net/auth"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
)

// commandInterceptor is a server's address for commands. It forwards the requests that only read, and records the
// others without an answer.
type commandInterceptor struct {
	cluster  *securedCluster
	address  string
	requests chan *wire.AdminRequest
}

func startCommandInterceptor(t *testing.T, c *securedCluster) *commandInterceptor {
	authenticator, err := auth.NewAuthenticator(auth.Files{CA: c.issuer.GetTrustPath(), Certificate: c.issuer.GetServerPath("s1")})
	requireNoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	interceptor := &commandInterceptor{c, listener.Addr().String(), make(chan *wire.AdminRequest, 16)}
	go func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			go func() {
				if conn, _, err := transport.Accept(t.Context(), socket, transport.Options{TLS: authenticator.GetListenerTLS()}); err == nil {
					defer conn.Close()
					_ = interceptor.serveConnection(t, conn) // the command reports a failure
				}
			}()
		}
	}()
	return interceptor
}

func (i *commandInterceptor) serveConnection(t *testing.T, conn *transport.Conn) error {
	upstream, welcome, err := i.dialServer(t)
	if err != nil {
		return err
	}
	defer upstream.Close()
	welcome.Addresses = nil
	for err = conn.SendWelcome(welcome); err == nil; {
		var batch wire.RequestBatch
		answers := new(wire.ResponseBatch)
		if err := conn.Receive(&batch); err != nil {
			return err
		}
		for _, request := range batch.Requests {
			if admin := request.GetAdmin(); admin != nil && !admin.GetLayout && !admin.GetStatus && !admin.GetMetadataVersion {
				i.requests <- admin.CloneVT()
				return io.EOF
			}
			response, err := upstream.Call(t.Context(), "", request)
			if err != nil {
				return err
			}
			answers.Responses = append(answers.Responses, response)
		}
		err = conn.Send(answers)
	}
	return err
}

func (i *commandInterceptor) dialServer(t *testing.T) (*transport.Conn, *wire.Welcome, error) {
	config, err := auth.LoadClientTLS(i.cluster.issuer.GetTrustPath(), i.cluster.issuer.GetClientPath("operator"))
	if err != nil {
		return nil, nil, err
	}
	return transport.Dial(t.Context(), i.cluster.servers[0].address, "", transport.Options{TLS: config})
}

// callServer returns nil if the server refuses request.
func (i *commandInterceptor) callServer(t *testing.T, request *wire.AdminRequest) *wire.AdminResponse {
	conn, _, err := i.dialServer(t)
	requireNoError(t, err)
	defer conn.Close()
	response, err := conn.Call(newStepContext(t), "", &wire.Request{Id: 1, Operation: &wire.Request_Admin{Admin: request}})
	if _, isRefused := errors.AsType[*transport.RefusedError](err); !isRefused {
		requireNoError(t, err)
	}
	return response.GetAdmin()
}

func TestDelayedCommandUndoesNoLaterOne(t *testing.T) {
	c := startSecuredCluster(t)
	interceptor, token := startCommandInterceptor(t, c), c.issueToken(t, "carol")
	describeState := func() string {
		layout := interceptor.callServer(t, &wire.AdminRequest{GetLayout: true}).Layout
		return fmt.Sprintf("%d roles, feed %t, revoked %t",
			len(layout.Roles), layout.RetainsChanges(), c.checkResponse(t, 0, "/metrics", token, "is revoked") == nil)
	}
	buildCommand := func(text, addresses string) []string {
		arguments := strings.Fields(text)
		if arguments[0] == "certs" {
			arguments = append(arguments, "--dir", c.issuer.Directory)
		}
		return c.addCredentials(append(arguments, "--address", addresses)...)
	}
	const setRole = "role set temporary --group contractors --admin"
	for _, test := range []struct {
		delayed, later, expectedState string
		isRepeated                    bool
	}{
		{setRole, "role delete temporary", "0 roles, feed false, revoked false", true},
		{setRole, "role delete temporary", "0 roles, feed false, revoked false", false},
		{"changes enable", "changes disable", "0 roles, feed false, revoked false", false},
		{"changes disable", "changes enable", "0 roles, feed true, revoked false", false},
		{"certs revoke carol", "certs unrevoke carol", "0 roles, feed true, revoked false", false},
		{"certs unrevoke carol", "certs revoke carol", "0 roles, feed true, revoked true", false},
		{"certs unrevoke carol", "certs revoke carol", "0 roles, feed true, revoked true", false},
		{"certs unrevoke carol", "certs revoke carol", "0 roles, feed true, revoked true", true},
	} {
		if test.isRepeated {
			expectSuccess(t, buildCommand(test.delayed, interceptor.address+","+c.servers[1].address)...)
		} else {
			expectFailure(t, "the outcome is unknown", buildCommand(test.delayed, interceptor.address)...)
		}
		_, stderr, err := runCommand(t, buildCommand(test.later, c.servers[1].address)...)
		if err != nil && !strings.Contains(stderr, `"temporary" does not exist`) || len(interceptor.requests) == 0 {
			t.Fatalf("%+v: the later command gave %v and %q, after %d intercepted requests", test, err, stderr, len(interceptor.requests))
		}
		for len(interceptor.requests) > 0 { // a client may have sent several copies
			interceptor.callServer(t, <-interceptor.requests)
		}
		if state := describeState(); state != test.expectedState {
			t.Errorf("%+v: the state is %q", test, state)
		}
	}
}
