package gateway

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/session"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/net/auth"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
)

const (
	// maxIdleSessions bounds the sessions that no call uses; maxActiveRequests bounds the others.
	maxIdleSessions   = 64
	sessionCacheBytes = 2 << 20
)

// sessionPool shares one client session among the calls of each principal.
type sessionPool struct {
	backend Backend

	mutex    sync.Mutex
	sessions map[string]*pooledSession // nil after close
}

type pooledSession struct {
	*session.Session
	userCount int // guarded by sessionPool.mutex, as is lastUse
	lastUse   time.Time
}

// callRuntime is a session as HTTP calls use it.
type callRuntime struct{ txn.Runtime }

// PostAcknowledgement does nothing. An acknowledgement lets the cluster forget an outcome, and the
// gateway cannot know whether its response reaches the caller.
func (callRuntime) PostAcknowledgement(*wire.Acknowledge) {}

// Call charges the objects that are read to the HTTP call or watch of ctx. A watch has no transaction to end, so it waits for
// memory here, without the response.
func (r callRuntime) Call(ctx context.Context, request *wire.Request, options txn.CallOptions) (*wire.Response, bool, error) {
	for {
		response, sent, err := r.callAndCharge(ctx, request, options)
		if err == nil {
			return response, sent, nil
		}
		share, isWatch := ctx.Value(chargeKey{}).(*watchCharge)
		if !isWatch || !errors.Is(err, share.reservation.budget.errFull) {
			return response, sent, err
		}
		if err := share.waitForMemory(ctx); err != nil {
			return nil, sent, err
		}
	}
}

func (r callRuntime) callAndCharge(ctx context.Context, request *wire.Request, options txn.CallOptions) (*wire.Response, bool, error) {
	response, sent, err := r.Runtime.Call(ctx, request, options)
	byteCount := 0
	for _, item := range response.GetItems() {
		byteCount += len(item.Key) + len(item.Content)
	}
	// The items of a commit's response are versions, and no limit may turn that success into an error.
	if err == nil && request.GetCommit() == nil && (byteCount > 0 || request.GetWatch() != nil || response.Range != nil) {
		err = ctx.Value(chargeKey{}).(responseCharger).chargeResponse(request, byteCount)
	}
	return response, sent, err
}

func newSessionPool(backend Backend) *sessionPool {
	return &sessionPool{backend: backend, sessions: map[string]*pooledSession{}}
}

// openSession returns a session of principal on the local server.
func openSession(ctx context.Context, backend Backend, principal *auth.Principal, cacheBytes int) (*session.Session, error) {
	return session.Connect(ctx, session.Config{
		Addresses: []string{"local:0"}, DisableDiscovery: true, CacheBytes: cacheBytes,
		WrapRuntime: func(runtime txn.Runtime) txn.Runtime { return callRuntime{runtime} },
		Dial: func(ctx context.Context) (*transport.Conn, *wire.Welcome, error) {
			return backend.DialLocal(ctx, principal)
		},
	})
}

// acquire returns the session for principal. The caller passes it to release.
func (p *sessionPool) acquire(ctx context.Context, principal *auth.Principal) (*pooledSession, error) {
	key := principal.FormatSharingKey()
	if pooled, err := p.findOrAdd(key, nil); pooled != nil || err != nil {
		return pooled, err
	}
	// Each call has been authenticated, so the session may outlive the credential of the first. It keeps the groups,
	// because a call that arrives after a pause is authenticated with roles that may be outdated.
	if principal != auth.Anonymous { // which is compared by address
		principal = principal.CopyWithoutCredential()
	}
	opened, err := openSession(ctx, p.backend, principal, sessionCacheBytes)
	if err != nil {
		return nil, err
	}
	pooled, err := p.findOrAdd(key, opened)
	if err != nil || pooled.Session != opened {
		opened.Close()
	}
	return pooled, err
}

func (p *sessionPool) findOrAdd(key string, opened *session.Session) (*pooledSession, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.sessions == nil {
		return nil, txn.ErrClosed
	}
	pooled := p.sessions[key]
	if pooled == nil && opened != nil {
		pooled = &pooledSession{Session: opened}
		p.sessions[key] = pooled
	}
	if pooled != nil {
		pooled.userCount++
	}
	return pooled, nil
}

// release ends one use of pooled, and closes the least recently used session if too many are idle.
func (p *sessionPool) release(pooled *pooledSession) {
	p.mutex.Lock()
	pooled.userCount--
	pooled.lastUse = time.Now()
	evicted := p.removeSurplusLocked()
	p.mutex.Unlock()
	if evicted != nil {
		evicted.Close()
	}
}

func (p *sessionPool) removeSurplusLocked() (oldest *pooledSession) {
	if len(p.sessions) <= maxIdleSessions {
		return nil
	}
	idleCount, oldestKey := 0, ""
	for key, pooled := range p.sessions {
		if pooled.userCount > 0 {
			continue
		}
		if idleCount++; oldest == nil || pooled.lastUse.Before(oldest.lastUse) {
			oldest, oldestKey = pooled, key
		}
	}
	if idleCount <= maxIdleSessions {
		return nil
	}
	delete(p.sessions, oldestKey)
	return oldest
}

func (p *sessionPool) close() {
	p.mutex.Lock()
	sessions := p.sessions
	p.sessions = nil
	p.mutex.Unlock()
	for _, pooled := range sessions {
		pooled.Close()
	}
}
