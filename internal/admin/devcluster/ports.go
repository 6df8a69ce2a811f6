package devcluster

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"syscall"
)

const (
	portsPerServer = 2

	// Free ports come in blocks from below Linux's ephemeral range, so that no outgoing connection can
	// take the port of a killed server. A listener on a block's lock port reserves the block.
	firstBlockPort = 22000
	portBlockSize  = 64
	portBlockCount = 160
	firstLockPort  = firstBlockPort + portBlockCount*portBlockSize
)

// portReservation holds the lock ports of consecutive blocks.
type portReservation []net.Listener

func (r portReservation) Close() (err error) {
	for _, lock := range r {
		err = errors.Join(err, lock.Close())
	}
	return err
}

// ReservePorts finds at least 4 × serverCount consecutive free ports, so that a cluster can double.
// Until reservation is closed, no other call in any process returns them.
func ReservePorts(serverCount int) (basePort int, reservation io.Closer, err error) {
	blockCount := 2*portsPerServer*serverCount/portBlockSize + 1
	for _, firstBlock := range rand.Perm(max(0, portBlockCount-blockCount+1)) {
		if reservation, err := reserveBlocks(firstBlock, blockCount); err == nil {
			return firstBlockPort + firstBlock*portBlockSize, reservation, nil
		}
	}
	return 0, nil, fmt.Errorf("no %d consecutive ports from %d to %d are free; choose a --base-port",
		blockCount*portBlockSize, firstBlockPort, firstLockPort-1)
}

func reserveBlocks(firstBlock, blockCount int) (reservation portReservation, err error) {
	for block := firstBlock; block < firstBlock+blockCount; block++ {
		lock, err := net.Listen("tcp", formatAddress(firstLockPort+block))
		if err == nil {
			reservation = append(reservation, lock)
			err = CheckPorts(firstBlockPort+block*portBlockSize, portBlockSize)
		}
		if err != nil {
			return nil, errors.Join(err, reservation.Close())
		}
	}
	return reservation, nil
}

// CheckPorts returns an error if one of portCount ports from basePort is in use. Without this check,
// another cluster on the same ports could be mistaken for the one that is starting.
func CheckPorts(basePort, portCount int) error {
	for port := basePort; port < basePort+portCount; port++ {
		if err := probePort(port); err != nil {
			return fmt.Errorf("port %d is not free; stop its process or choose another --base-port: %w", port, err)
		}
	}
	return nil
}

// probePort binds port without listening. A child process that another goroutine forks meanwhile holds
// a copy of the socket until its exec, and a listening copy would make the server's own bind fail.
func probePort(port int) error {
	syscall.ForkLock.RLock()
	socket, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	if err == nil {
		syscall.CloseOnExec(socket)
	}
	syscall.ForkLock.RUnlock()
	if err != nil {
		return err
	}
	return errors.Join(
		syscall.SetsockoptInt(socket, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1),
		syscall.Bind(socket, &syscall.SockaddrInet4{Port: port, Addr: [4]byte{127, 0, 0, 1}}),
		syscall.Close(socket))
}
