package cluster

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
)

const (
	portsPerServer = 2

	// Free ports come in blocks from below Linux's ephemeral range, so that no outgoing connection can
	// take the port of a killed server.
	firstBlockPort = 22000
	portBlockSize  = 320
	portBlockCount = 32
)

// ReservePorts finds 4 × serverCount consecutive free ports (2 × serverCount for a large cluster). Until
// reservation is closed, no other call in any process returns them.
func ReservePorts(serverCount int) (basePort int, reservation io.Closer, err error) {
	if portsPerServer*serverCount >= portBlockSize {
		return 0, nil, fmt.Errorf("%d servers need an explicit base port", serverCount)
	}
	for _, block := range rand.Perm(portBlockCount) {
		lockPort := firstBlockPort + block*portBlockSize
		listener, err := net.Listen("tcp", formatAddress(lockPort))
		if err != nil {
			continue
		}
		if checkPorts(lockPort+1, min(2*portsPerServer*serverCount, portBlockSize-1)) == nil {
			return lockPort + 1, listener, nil
		}
		_ = listener.Close()
	}
	return 0, nil, fmt.Errorf("no block of free ports from %d to %d", firstBlockPort, firstBlockPort+portBlockCount*portBlockSize)
}

// checkPorts returns an error if one of the ports is in use. Without this check, another cluster on
// the same ports could be mistaken for the one that is starting.
func checkPorts(basePort, portCount int) error {
	for port := basePort; port < basePort+portCount; port++ {
		listener, err := net.Listen("tcp", formatAddress(port))
		if err != nil {
			return fmt.Errorf("port %d is not free; stop its process or choose another --base-port: %w", port, err)
		}
		_ = listener.Close()
	}
	return nil
}
