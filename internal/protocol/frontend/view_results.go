package frontend

import (
	"cmp"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// continuationTimeout is how long a server keeps the changes that a client has not fetched yet.
const continuationTimeout = 10 * time.Second

var continuationMissing = &wire.Failure{
	Code: wire.Code_CODE_STALE, Message: "this server does not have the remaining changes of the read set",
}

// viewTable has what remains of complete refreshes (V2).
type viewTable struct {
	leases        []viewLease
	continuations []*continuation
	// refreshBytes is the memory of continuations and of the refreshes in progress.
	refreshBytes int
}

// viewLease is the shared locks that a refresh has kept for the rerun.
type viewLease struct {
	session   *session
	result    *wire.RefreshResult
	expiresAt time.Duration
}

// continuation is the changes that did not fit in one response.
type continuation struct {
	id        uint64
	session   *session
	response  *wire.Response
	byteCount int
	expiresAt time.Duration
}

// countPageItems returns how many of items fit in one response.
func countPageItems(items []*wire.Item) int {
	byteCount := 0
	for index, item := range items {
		if byteCount > maxResponseBytes {
			return index
		}
		byteCount += len(item.Key) + len(item.Content)
	}
	return len(items)
}

// takeFirstPage returns response, or as many of its changes as fit in one, and then keeps the rest.
func (rs *readService) takeFirstPage(s *session, response *wire.Response) *wire.Response {
	count := countPageItems(response.Items)
	if count == len(response.Items) {
		return response
	}
	return rs.splitResponse(s, response, count)
}

// DeferRefresh keeps response, a page of a refresh that is not sent yet, and returns an empty page that continues with it.
// It returns nil if refreshes have no memory left.
func (h *Frontend) DeferRefresh(client uint32, response *wire.Response) *wire.Response {
	s := h.sessions.byClient[client]
	if s == nil || h.reads.refreshBytes+response.SizeVT() > h.limits.RequestBytes {
		return nil
	}
	page := h.reads.splitResponse(s, response, 0)
	page.Id, page.HasWait, page.HighestCommitTime, page.RetainsChanges = response.Id, response.HasWait, response.HighestCommitTime, response.RetainsChanges
	return page
}

// splitResponse returns a page with the first count items of response, and keeps the rest as its continuation.
func (rs *readService) splitResponse(s *session, response *wire.Response, count int) *wire.Response {
	page := &wire.Response{
		Items: slices.Clone(response.Items[:count]), Refresh: &wire.RefreshResult{Continuation: cmp.Or(rs.process.DrawID(), 1)},
	}
	response.Items = slices.Delete(response.Items, 0, count)
	rest := &continuation{page.Refresh.Continuation, s, response, response.SizeVT(), rs.process.Now + continuationTimeout}
	rs.continuations = append(rs.continuations, rest)
	rs.refreshBytes += rest.byteCount
	return page
}

func (rs *readService) takeContinuation(s *session, id uint64) *wire.Response {
	response := &wire.Response{Failure: continuationMissing}
	rs.removeContinuations(func(c *continuation) bool {
		if c.id == id && c.session == s {
			response = c.response
		}
		return response == c.response
	})
	return response
}

// advanceViews removes the continuations and leases that have expired or lost their session.
func (rs *readService) advanceViews() {
	rs.leases = slices.DeleteFunc(rs.leases, func(lease viewLease) bool {
		if lease.session.isClosed {
			rs.calls.forwardRelease(&wire.Release{Transaction: lease.result.Lock, Shards: slices.Clone(lease.result.LockShards)})
		}
		return lease.session.isClosed || rs.process.Now > lease.expiresAt
	})
	rs.removeContinuations(func(c *continuation) bool { return c.session.isClosed || rs.process.Now > c.expiresAt })
}

func (t *viewTable) removeContinuations(matches func(*continuation) bool) {
	t.continuations = slices.DeleteFunc(t.continuations, func(c *continuation) bool {
		if !matches(c) {
			return false
		}
		t.refreshBytes -= c.byteCount
		return true
	})
}
