package gateway_test

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

var liveBytesPattern = regexp.MustCompile(`(?s)# HeapAlloc = (\d+).*# Stack = (\d+)`)

// measureLiveBytes returns the server's heap and stacks after a garbage collection.
func (c caller) measureLiveBytes(t *testing.T) (byteCount int) {
	match := liveBytesPattern.FindStringSubmatch(c.expect(t, "/debug/pprof/heap?gc=1&debug=1", "", 200, ""))
	if match == nil {
		t.Fatal("the heap profile has no HeapAlloc or no Stack")
	}
	for _, text := range match[1:] {
		value, err := strconv.Atoi(text)
		requireNoError(t, err)
		byteCount += value
	}
	return byteCount
}

// No share of memory bounds the connections, so enough of them keep the collector running. A busy one needs more than these do.
func TestHTTPConnectionsStayWithinAShareOfMemory(t *testing.T) {
	const memoryBytes, maxBytes = 256 << 20, 256 << 20 / 8
	config := oneServer
	config.MemoryBytes, config.ServerArguments = memoryBytes, []string{"--enable-profiling"}
	user := caller{url: clustertest.Start(t, config).GetURL(0)}
	user.expect(t, "/v1/get", `{"keys": ["a"]}`, 200, "")
	initialBytes := user.measureLiveBytes(t)
	addConnections := func(count int) error {
		for range count {
			conn, err := net.Dial("tcp", strings.TrimPrefix(user.url, "http://"))
			requireNoError(t, err)
			t.Cleanup(func() { _ = conn.Close() })
			request, err := http.NewRequest(http.MethodPost, user.url+"/v1/get", strings.NewReader(`{"keys": ["a"]}`))
			requireNoError(t, err)
			requireNoError(t, request.Write(conn))
			response, err := http.ReadResponse(bufio.NewReader(conn), request)
			requireNoError(t, err)
			requireNoError(t, response.Body.Close())
		}
		byteCount := user.measureLiveBytes(t) - initialBytes
		if t.Logf("%d more connections: %d bytes", count, byteCount); byteCount > maxBytes {
			return fmt.Errorf("idle connections hold %d MiB, expected at most %d", byteCount>>20, maxBytes>>20)
		}
		return nil
	}
	requireNoError(t, addConnections(100))
	knownbug.ExpectFailure(t, addConnections(2900))
}
