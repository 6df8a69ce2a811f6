package transport

import (
	"context"
	"errors"
	"sync"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// Pool sends requests that may be repeated, and keeps one idle connection per address for the next.
// It is safe for concurrent use.
type Pool struct {
	Token         string
	IsMaintenance bool // see wire.Hello
	// GetOptions returns the options of each new connection.
	GetOptions func() Options

	mutex sync.Mutex
	idle  map[string]*Conn
}

// Call sends request to the server at address. If the server answers with a Failure, the error is a
// *RefusedError. If an idle connection turns out to be broken, Call repeats the request on a new one.
func (p *Pool) Call(ctx context.Context, address string, request *wire.Request) (*wire.Response, error) {
	conn := p.swapIdle(address, nil)
	for {
		isNew := conn == nil
		if isNew {
			dialer := Dialer{Token: p.Token, IsMaintenance: p.IsMaintenance, Options: p.GetOptions()}
			handshake, err := dialer.Dial(ctx, address)
			if err != nil {
				return nil, err
			}
			conn = handshake.Conn
		}
		response, err := conn.Call(ctx, address, request)
		if _, isRefused := errors.AsType[*RefusedError](err); err == nil || isRefused {
			if previous := p.swapIdle(address, conn); previous != nil {
				previous.Close()
			}
			return response, err
		}
		conn.Close()
		if conn = nil; isNew || ctx.Err() != nil {
			return nil, err
		}
	}
}

// CallAdmin is Call for an AdminRequest.
func (p *Pool) CallAdmin(ctx context.Context, address string, request *wire.AdminRequest) (*wire.AdminResponse, error) {
	response, err := p.Call(ctx, address, &wire.Request{Id: 1, Operation: &wire.Request_Admin{Admin: request}})
	return response.GetAdmin(), err
}

func (p *Pool) swapIdle(address string, conn *Conn) (previous *Conn) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.idle == nil {
		p.idle = map[string]*Conn{}
	}
	previous, p.idle[address] = p.idle[address], conn
	return previous
}

// CloseIdle closes the idle connections. The Pool stays usable.
func (p *Pool) CloseIdle() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, conn := range p.idle {
		if conn != nil {
			conn.Close()
		}
	}
	p.idle = nil
}
