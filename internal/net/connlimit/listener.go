package connlimit

import (
	"context"
	"net"
)

// WrapListener returns a listener that admits each connection, and releases its slot when it is closed.
func (l *Limiter) WrapListener(listener *net.TCPListener) net.Listener {
	return limitedListener{listener, l}
}

type limitedListener struct {
	*net.TCPListener
	limiter *Limiter
}

func (l limitedListener) Accept() (net.Conn, error) {
	socket, err := l.AcceptTCP()
	if err != nil {
		return nil, err
	}
	return &limitedConn{socket, l.limiter.Admit(socket)}, nil
}

type limitedConn struct {
	*net.TCPConn
	slot *Slot
}

func (c *limitedConn) Close() error {
	defer c.slot.Release()
	return c.TCPConn.Close()
}

type slotKey struct{}

// AddSlotToContext is the http.Server.ConnContext for a listener from WrapListener, with or without TLS.
func AddSlotToContext(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, slotKey{}, GetSocket(conn).(*limitedConn).slot)
}

// GetSlot returns the slot of the connection of an HTTP request's context, or nil.
func GetSlot(ctx context.Context) *Slot {
	slot, _ := ctx.Value(slotKey{}).(*Slot)
	return slot
}
