package transport

import (
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// The frames are too large for one write, so Poll also has to watch for space in the socket.
func TestPollAloneServesAConnection(t *testing.T) {
	poller, err := NewPoller()
	requireNoError(t, err)
	var isStopped atomic.Bool
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		for !isStopped.Load() {
			if !poller.Poll() {
				time.Sleep(100 * time.Microsecond)
			}
		}
		poller.Close()
	}()
	t.Cleanup(func() {
		isStopped.Store(true)
		<-stopped
	})
	reply := &wire.Hello{Token: string(make([]byte, 16<<20))}
	listener, _ := startListener(t, Options{}, func(conn *Conn, _ *wire.Hello) {
		conn.Attach(poller, func([]byte) bool { return conn.Send(reply) == nil })
		if conn.SendWelcome(new(wire.Welcome)) == nil {
			_ = conn.Receive(new(wire.Hello)) // ends with the connection
		}
	})
	conn, _, err := Dial(t.Context(), listener.Addr().String(), "", Options{})
	requireNoError(t, err)
	defer conn.Close()
	for range 2 {
		requireNoError(t, conn.Send(new(wire.Hello)))
		expectEcho(t, conn, reply)
	}
}

func TestWakeupThatPollConsumesEndsTheNextWait(t *testing.T) {
	poller, err := NewPoller()
	requireNoError(t, err)
	defer poller.Close()
	for name, wait := range map[string]func(){
		"Wait":         func() { poller.Wait(0, time.Hour) },
		"WaitActively": func() { poller.WaitActively(func() bool { return false }) },
	} {
		_, err := unix.Write(poller.GetWakeupDescriptor(), []byte{1, 0, 0, 0, 0, 0, 0, 0})
		requireNoError(t, err)
		if !poller.Poll() {
			t.Errorf("Poll before %s found no event, expected the wake-up", name)
		}
		wait()
	}
}
