package e2e

import (
	"net"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/net/auth"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
)

// startCutOffServer returns the address of a mock that answers like a server without peers: with the cluster's state
// at the time of this call, and "unavailable" if the request needs a majority.
func startCutOffServer(t *testing.T, c *securedCluster) string {
	upstream := &commandInterceptor{cluster: c}
	layout := upstream.callServer(t, &wire.AdminRequest{GetLayout: true}).Layout
	upstreamConn, welcome, err := upstream.dialServer(t)
	requireNoError(t, err)
	upstreamConn.Close()
	welcome.Addresses = nil
	authenticator, err := auth.NewAuthenticator(auth.Files{CA: c.issuer.GetTrustPath(), Certificate: c.issuer.GetServerPath("s1")})
	requireNoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	serveSocket := func(socket net.Conn) {
		conn, _, err := transport.Accept(t.Context(), socket, transport.Options{TLS: authenticator.GetListenerTLS()})
		if err != nil {
			return
		}
		defer conn.Close()
		for err = conn.SendWelcome(welcome.CloneVT()); err == nil; {
			batch, answers := new(wire.RequestBatch), new(wire.ResponseBatch)
			if conn.Receive(batch) != nil {
				return
			}
			for _, request := range batch.Requests {
				response := &wire.Response{Id: request.Id, Admin: &wire.AdminResponse{Layout: layout}}
				if admin := request.GetAdmin(); !admin.GetGetLayout() || admin.IsLinearizable {
					response.Admin, response.Failure = nil, wire.NewFailure(wire.Code_CODE_UNAVAILABLE, "the server is cut off")
				}
				answers.Responses = append(answers.Responses, response)
			}
			err = conn.Send(answers)
		}
	}
	go func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			go serveSocket(socket)
		}
	}()
	return listener.Addr().String()
}

func TestCommandsSucceedWhileFirstServerIsCutOff(t *testing.T) {
	c := startSecuredCluster(t)
	addresses := startCutOffServer(t, c) + "," + c.servers[1].address
	t.Run("role", func(t *testing.T) {
		expectSuccess(t, c.addCredentials("role", "set", "temporary", "--group", "contractors", "--admin", "--address", addresses)...)
		expectSuccess(t, c.addCredentials("role", "delete", "temporary", "--address", addresses)...)
	})
	t.Run("changes", func(t *testing.T) {
		for range 12 { // the command draws its server at random
			expectSuccess(t, c.addCredentials("changes", "enable", "--address", addresses)...)
		}
	})
	t.Run("revoke", func(t *testing.T) {
		token := c.issueToken(t, "carol")
		expectSuccess(t, c.buildCertsCommand("revoke", "carol", 1)...)
		expectSuccess(t, c.buildCertsCommand("unrevoke", "carol", 1)...)
		expectSuccess(t, c.addCredentials("certs", "revoke", "carol", "--dir", c.issuer.Directory, "--address", addresses)...)
		requireNoError(t, c.checkResponse(t, 1, "/metrics", token, "is revoked"))
	})
}
