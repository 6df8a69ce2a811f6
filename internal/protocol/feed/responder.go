package feed

import (
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/link"
)

const (
	// maxUnreceivedBytes bounds the large responses on their way to one server, apart from the last.
	maxUnreceivedBytes = 16 << 20
	largeResponseBytes = 64 << 10
)

// responder sends the responses to other servers' requests, and large ones only as fast as their receiver echoes them. One
// transaction answers the receives of all consumers at once, and can have 48 MiB.
type responder struct {
	*environment
	windows map[uint32]*link.Window // by server
	waiting []waitingResponse       // the oldest first
}

type waitingResponse struct {
	*wire.Response
	window   *link.Window
	deadline time.Duration
}

func (r *responder) sendResponse(server uint32, response *wire.Response) {
	outgoing := r.Links.Send(server)
	outgoing.ForwardedResponses = append(outgoing.ForwardedResponses, response)
}

// paceResponse takes the response to a request that may be repeated.
func (r *responder) paceResponse(server uint32, response *wire.Response) {
	if response.SizeVT() < largeResponseBytes {
		r.sendResponse(server, response)
		return
	}
	if r.windows[server] == nil {
		r.windows[server] = &link.Window{Server: server}
	}
	r.waiting = append(r.waiting, waitingResponse{response, r.windows[server], r.Process.Now + stallTimeout})
	r.advance()
}

// advance sends the responses that fit their windows, and replaces those whose requests are about to time out.
func (r *responder) advance() {
	r.waiting = slices.DeleteFunc(r.waiting, func(next waitingResponse) bool {
		switch {
		case !r.Links.IsWindowFull(next.window, maxUnreceivedBytes):
			r.Links.RecordSent(next.window, next.SizeVT())
			r.sendResponse(next.window.Server, next.Response)
		case r.Process.Now >= next.deadline: // a repeated receive gets the same lease
			failure := wire.NewFailure(wire.Code_CODE_RETRY, "server %d has yet to receive earlier pages of the change feed", next.window.Server)
			r.sendResponse(next.window.Server, &wire.Response{Id: next.Id, Failure: failure, Feed: &wire.FeedResponse{IsDeferred: true}})
		default:
			return false
		}
		return true
	})
}
