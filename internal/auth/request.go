package auth

import (
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

// CheckHello returns a failure if the principal may not open the connection that hello describes.
func (p *Principal) CheckHello(hello *wire.Hello) *wire.Failure {
	if hello.Peer != nil && !p.IsServer {
		return p.deny("send server messages: that needs a server certificate")
	}
	return nil
}

// CheckRequest returns a failure unless the principal's rights cover every key and range that
// request names. A response, refusals included, holds only such objects, except for a traversal,
// which the node checks with CanRead as it runs.
func (p *Principal) CheckRequest(request *wire.Request) *wire.Failure {
	switch {
	case p.Admin:
		return nil
	case request.Read != nil:
		return p.checkReadKeys(request.Read.Keys...)
	case request.Commit != nil:
		return p.checkParts(request.Commit.Parts)
	case request.Validate != nil:
		return p.checkParts(request.Validate.Parts)
	case request.Scan != nil:
		return p.checkRange(request.Scan.Start, request.Scan.End)
	case request.Snapshot != nil:
		return p.checkRange(request.Snapshot.Start, request.Snapshot.End)
	case request.Traverse != nil:
		return p.checkReadKeys(request.Traverse.Keys...)
	case request.Watch != nil:
		return p.checkWatch(request.Watch)
	case request.Resolve != nil && len(p.Write) == 0:
		return p.deny("resolve attempts: that needs a write right")
	case request.Resolve != nil, request.Routes:
		return nil
	default: // also every kind of request that is added later
		return p.deny("send administrative requests: that needs the admin right")
	}
}

func (p *Principal) checkWatch(watch *wire.WatchRequest) *wire.Failure {
	for _, prefix := range watch.Prefixes {
		if !p.CanRead(prefix) { // then every key that starts with it is readable too
			return p.deny("watch prefix %q", prefix)
		}
	}
	return p.checkReadKeys(watch.Keys...)
}

func (p *Principal) checkParts(parts []*wire.Part) *wire.Failure {
	for _, part := range parts {
		for _, read := range part.GetReads() {
			if failure := p.checkReadKeys(read.GetKey()); failure != nil {
				return failure
			}
		}
		for _, scanned := range part.GetRanges() {
			if failure := p.checkRange(scanned.GetStart(), scanned.GetEnd()); failure != nil {
				return failure
			}
		}
		for _, write := range part.GetWrites() {
			if !p.CanWrite(write.GetKey()) {
				return p.deny("write key %q", write.GetKey())
			}
		}
		for _, add := range part.GetAdds() {
			if !p.CanWrite(add.GetKey()) {
				return p.deny("write key %q", add.GetKey())
			}
		}
	}
	return nil
}

func (p *Principal) checkReadKeys(keys ...string) *wire.Failure {
	for _, key := range keys {
		if !p.CanRead(key) {
			return p.deny("read key %q", key)
		}
	}
	return nil
}

func (p *Principal) checkRange(start, end string) *wire.Failure {
	if !p.CanReadRange(start, end) {
		return p.deny("scan keys from %q to %q: no single readable prefix covers them", start, end)
	}
	return nil
}

func (p *Principal) deny(action string, arguments ...any) *wire.Failure {
	return wire.NewFailure(wire.Code_CODE_PERMISSION_DENIED, "%q may not "+action, append([]any{p.Name}, arguments...)...)
}
