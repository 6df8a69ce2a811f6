package transport

import (
	"errors"
	"testing"

	"golang.org/x/sys/unix"
)

func TestWritesToAPeerThatDoesNotReadAreBounded(t *testing.T) {
	descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		t.Fatal(err)
	}
	socket, record := &polledSocket{descriptor: descriptors[0]}, make([]byte, 1024)
	for count := 0; err == nil && count < 32<<10; count++ {
		_, err = socket.Write(record)
	}
	if !errors.Is(err, ErrQueueFull) {
		t.Errorf("Write returned %v with %d unsent bytes, expected %v", err, len(socket.unsent), ErrQueueFull)
	}
	if err := errors.Join(socket.Close(), unix.Close(descriptors[1])); err != nil {
		t.Error(err)
	}
}
