package e2e

import (
	"os"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func TestDelayedForgetKeepsALaterServerOfItsName(t *testing.T) {
	c := startSecuredCluster(t)
	interceptor, address, replaced := startCommandInterceptor(t, c), c.servers[0].address, c.servers[2]
	replaced.kill()
	expectSuccess(t, c.addCredentials("cluster", "forget", "s3", "--address", interceptor.address+","+address)...)
	if len(interceptor.requests) != 1 {
		t.Fatalf("%d requests were intercepted, expected 1", len(interceptor.requests))
	}

	requireNoError(t, os.RemoveAll(replaced.dataDirectory))
	replaced.arguments = append(replaced.arguments, "--join", address)
	replaced.start(t)
	c.waitForResponse(t, 2, "/healthz", "", "200 OK")
	expectSuccess(t, c.addCredentials("cluster", "wait", "--address", address)...)
	replaced.kill()
	isForgotten := func() bool {
		layout := interceptor.callServer(t, &wire.AdminRequest{GetLayout: true}).Layout
		server := layout.FindServerByName("s3")
		return server == nil || layout.IsForgotten(server.Id)
	}
	interceptor.callServer(t, <-interceptor.requests)
	if isForgotten() {
		t.Fatal("a delayed copy of the request for the former s3 has forgotten the new s3")
	}
	expectSuccess(t, c.addCredentials("cluster", "forget", "s3", "--address", address)...)
	if !isForgotten() {
		t.Error("a new request has not forgotten the new s3")
	}
}
