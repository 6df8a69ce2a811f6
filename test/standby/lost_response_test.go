package standby

import (
	"bytes"
	"io"
	"net"
	"os/exec"
	"strings"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

// startDroppingProxy forwards connections to target, one at a time. It drops the response to the first request that contains
// marker, calls onRequest, and stops listening.
func startDroppingProxy(t *testing.T, target, marker string, onRequest func()) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	forwardConnection := func(client net.Conn) {
		defer client.Close()
		server, err := net.Dial("tcp", target)
		if err != nil {
			return
		}
		defer server.Close()
		responses, responseWriter := io.Pipe()
		go func() { _, _ = io.Copy(responseWriter, server) }()
		go func() { _, _ = io.Copy(client, responses) }()
		defer responses.Close()
		for data := make([]byte, 1<<16); ; {
			byteCount, err := client.Read(data)
			hasMarker := bytes.Contains(data[:byteCount], []byte(marker))
			if hasMarker {
				_, _ = responses.Close(), listener.Close()
				defer onRequest()
			}
			if _, writeErr := server.Write(data[:byteCount]); hasMarker || err != nil || writeErr != nil {
				return
			}
		}
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			forwardConnection(client)
		}
	}()
	return listener.Addr().String()
}

func TestSuccessorDoesNotMakeTheRefusalOfAFunctionChangeDefinite(t *testing.T) {
	const functionName = "reassign-load"
	north, south, _ := startPair(t)
	promotionErrs := make(chan error, 1)
	proxyAddress := startDroppingProxy(t, north.GetAddresses()[0], functionName, func() {
		_, err := south.runCommand("cluster", "promote")
		promotionErrs <- err
	})
	addresses := strings.Join([]string{proxyAddress, south.GetAddresses()[0], north.GetAddresses()[1]}, ",")
	output, _ := exec.CommandContext(newStepContext(t), clustertest.BuildBinary(t), "function", "remove", functionName, "--address", addresses).CombinedOutput()
	select {
	case err := <-promotionErrs:
		requireNoError(t, err)
	case <-newStepContext(t).Done():
		t.Fatalf("the proxy got no change: %s", output)
	}
	if !strings.Contains(string(output), "the outcome is unknown") {
		t.Errorf("the command has printed %q, expected an unknown outcome", output)
	}
}
