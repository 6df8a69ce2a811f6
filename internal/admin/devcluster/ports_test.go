package devcluster

import (
	"context"
	"net"
	"os/exec"
	"sync"
	"testing"
)

func reservePorts(t *testing.T, serverCount int) int {
	t.Helper()
	basePort, reservation, err := ReservePorts(serverCount)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = reservation.Close() })
	return basePort
}

func TestReservationsAreDisjoint(t *testing.T) {
	isReserved := map[int]bool{}
	for _, serverCount := range []int{40, 1, 3, 16, 17, 5} {
		basePort := reservePorts(t, serverCount)
		for port := basePort; port < basePort+4*serverCount; port++ {
			if isReserved[port] {
				t.Fatalf("port %d was reserved twice", port)
			}
			isReserved[port] = true
		}
	}
}

func TestCheckPortsFindsListener(t *testing.T) {
	port := reservePorts(t, 1)
	listener, err := net.Listen("tcp", formatAddress(port+1))
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = listener.Close() }()
	if CheckPorts(port, 1) != nil || CheckPorts(port, 2) == nil {
		t.Errorf("expected only port %d to be in use", port+1)
	}
}

func TestCheckPortsLeavesPortFreeDuringForks(t *testing.T) {
	port := reservePorts(t, 1)
	ctx, cancel := context.WithCancel(t.Context())
	var forks sync.WaitGroup
	defer forks.Wait()
	defer cancel()
	forks.Go(func() {
		for ctx.Err() == nil {
			_ = exec.Command("true").Run() // only the fork matters
		}
	})
	for range 20000 {
		if err := CheckPorts(port, 1); err != nil {
			t.Fatal(err)
		}
	}
}
