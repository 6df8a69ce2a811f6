package e2e

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"syscall"
	"testing"
	"time"

	"golang.org/x/net/dns/dnsmessage"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/client/status"
)

func TestClusterServesAfterAnyReassignmentOfAddresses(t *testing.T) {
	// The servers start at the addresses with indexes 0 to 4.
	for name, test := range map[string]struct {
		addressIndexes []int
		joinIndexes    []int
		omitsAdvertise bool
		losesDisk      bool
		hasSuccessor   bool // another cluster takes the old addresses
	}{
		"new addresses":                 {addressIndexes: []int{5, 6, 7, 8, 9}, joinIndexes: []int{5, 6, 7, 8, 9}},
		"one seed that starts last":     {addressIndexes: []int{5, 6, 7, 8, 9}, joinIndexes: []int{9}},
		"rotation":                      {addressIndexes: []int{1, 2, 3, 4, 0}, joinIndexes: []int{0, 1, 2, 3, 4}},
		"swaps with only --listen":      {addressIndexes: []int{1, 0, 3, 2, 4}, omitsAdvertise: true},
		"shift without --join":          {addressIndexes: []int{4, 5, 6, 7, 8}},
		"new addresses and a lost disk": {addressIndexes: []int{5, 6, 7, 8, 9}, joinIndexes: []int{9}, losesDisk: true},
		"old addresses are reused":      {addressIndexes: []int{5, 6, 7, 8, 9}, joinIndexes: []int{0, 5}, hasSuccessor: true},
	} {
		t.Run(name, func(t *testing.T) {
			addresses := reserveAddresses(t, 10)
			servers := startClusterAt(t, addresses[:5])
			expectSuccess(t, "put", "key", "value", servers.formatAddressFlag())
			servers.kill()
			if test.losesDisk {
				servers[1].dataDirectory = t.TempDir()
			}
			if test.hasSuccessor {
				startClusterAt(t, addresses[:5])
			}
			for index, server := range servers {
				server.address = addresses[test.addressIndexes[index]]
				var flags []string
				if !test.omitsAdvertise {
					flags = append(flags, "--advertise", server.address)
				}
				for _, joinIndex := range test.joinIndexes {
					flags = append(flags, "--join", addresses[joinIndex])
				}
				server.start(t, flags...)
			}
			report := servers.waitUntilReady(t)
			for index, server := range servers {
				if actual := report.Servers[index].Address; actual != server.address {
					t.Errorf("the layout has %s at %s, expected %s", server.name, actual, server.address)
				}
				expectOutput(t, "value\n", "get", "key", "--address", server.address)
			}
		})
	}
}

// resolveToLoopback makes every host name in this process resolve to 127.0.0.1 up to 127.0.0.addressCount.
func resolveToLoopback(t *testing.T, addressCount int) {
	previous := net.DefaultResolver
	t.Cleanup(func() { net.DefaultResolver = previous })
	net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		clientEnd, serverEnd := net.Pipe()
		go func() {
			defer serverEnd.Close()
			_ = answerDNSQuery(serverEnd, addressCount) // the lookup reports a failure
		}()
		return clientEnd, nil
	}}
}

func answerDNSQuery(stream net.Conn, addressCount int) error {
	var length uint16
	if err := binary.Read(stream, binary.BigEndian, &length); err != nil {
		return err
	}
	query := make([]byte, length)
	if _, err := io.ReadFull(stream, query); err != nil {
		return err
	}
	var message dnsmessage.Message
	if err := message.Unpack(query); err != nil {
		return err
	}
	message.Response, message.Authoritative = true, true
	question := message.Questions[0]
	for index := 0; index < addressCount && question.Type == dnsmessage.TypeA; index++ {
		message.Answers = append(message.Answers, dnsmessage.Resource{
			Header: dnsmessage.ResourceHeader{Name: question.Name, Class: question.Class},
			Body:   &dnsmessage.AResource{A: [4]byte{127, 0, 0, byte(index + 1)}},
		})
	}
	answer, err := message.Pack()
	if err != nil {
		return err
	}
	_, err = stream.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(answer))), answer...))
	return err
}

func TestHostNameWithSeveralAddressesSurvivesAPausedServer(t *testing.T) {
	port := reservePorts(t, 1)
	var addresses []string
	for index := range 3 {
		addresses = append(addresses, fmt.Sprintf("127.0.0.%d:%d", index+1, port))
	}
	servers := startClusterAt(t, addresses)
	resolveToLoopback(t, len(servers))
	config := qgraph.Config{Addresses: []string{fmt.Sprint("cluster.test:", port)}, DisableDiscovery: true}
	connected := connect(t, config)
	putObject(t, connected, "key", "value")
	for _, server := range servers {
		requireNoError(t, server.command.Process.Signal(syscall.SIGSTOP))
		start := time.Now()
		getObjects(t, connected, "key")
		t.Logf("with %s paused, the connected client's view took %v", server.name, time.Since(start))
		start = time.Now()
		getObjects(t, connect(t, config), "key")
		t.Logf("with %s paused, a new client's connection and view took %v", server.name, time.Since(start))
		_, err := status.Caller{}.FetchLayout(newStepContext(t), config.Addresses...)
		requireNoError(t, err)
		requireNoError(t, server.command.Process.Signal(syscall.SIGCONT))
		servers.waitUntilReady(t)
	}
}
