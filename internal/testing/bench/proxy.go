package bench

import (
	"bytes"
	"net"
	"time"
)

// delayProxy forwards TCP connections to one server, and delays the bytes in each direction.
type delayProxy struct {
	listener net.Listener
	target   string
	delay    time.Duration
}

func startDelayProxy(target string, delay time.Duration) (*delayProxy, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	proxy := &delayProxy{listener: listener, target: target, delay: delay}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go proxy.serve(client)
		}
	}()
	return proxy, nil
}

// close stops accepting. Each connection ends when either of its sides closes.
func (p *delayProxy) close() { _ = p.listener.Close() }

func (p *delayProxy) serve(client net.Conn) {
	server, err := net.Dial("tcp", p.target)
	if err != nil {
		_ = client.Close()
		return
	}
	go p.copyDelayed(client, server)
	p.copyDelayed(server, client)
}

func (p *delayProxy) copyDelayed(destination, source net.Conn) {
	type chunk struct {
		data []byte
		due  time.Time
	}
	chunks := make(chan chunk, 1024)
	go func() {
		defer close(chunks)
		buffer := make([]byte, 16<<10)
		for length, err := source.Read(buffer); err == nil; length, err = source.Read(buffer) {
			chunks <- chunk{bytes.Clone(buffer[:length]), time.Now().Add(p.delay)}
		}
	}()
	for next := range chunks {
		time.Sleep(time.Until(next.due))
		_, _ = destination.Write(next.data) // the opposite direction sees the error and closes source
	}
	_ = destination.Close()
}
