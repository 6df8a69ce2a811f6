package auth

import (
	"cmp"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/index"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// cancellationContentBytes is the size of the encoded content of a cancelled idempotency key's record.
const cancellationContentBytes = 11

// CheckHello returns a failure if the principal may not open the connection that hello describes.
func (p *Principal) CheckHello(hello *wire.Hello) *wire.Failure {
	if hello.Peer != nil && !p.IsServer {
		return p.deny("send server messages: that needs a server certificate")
	}
	return nil
}

// CheckRequest returns a failure unless the principal's rights cover every key and range that
// request names. A response, refusals included, holds only such objects, except for those that
// references lead to, which the node checks with CanRead. The node also checks the bodies that only a range covers.
func (p *Principal) CheckRequest(request *wire.Request) *wire.Failure {
	if p.Admin {
		return nil
	}
	switch operation := request.Operation.(type) {
	case *wire.Request_Read:
		return p.checkReadKeys(operation.Read.Keys...)
	case *wire.Request_Commit:
		for _, change := range operation.Commit.GroupChanges {
			if !p.CanWrite(change.Key) {
				return p.deny("write key %q", change.Key)
			}
		}
		return cmp.Or(p.checkParts(operation.Commit.Parts), p.checkStoredData(operation.Commit))
	case *wire.Request_Validate:
		for _, scan := range operation.Validate.GetRefresh().GetLimitedScans() {
			if failure := p.checkRange(scan.GetScannedEnd(), scan.GetEnd()); failure != nil {
				return failure
			}
		}
		return p.checkParts(operation.Validate.Parts)
	case *wire.Request_Lock:
		for _, scan := range operation.Lock.Scans {
			if failure := p.checkRange(scan.GetStart(), scan.GetEnd()); failure != nil {
				return failure
			}
		}
		return p.checkParts(operation.Lock.Parts)
	case *wire.Request_Scan:
		return p.checkRange(operation.Scan.Start, operation.Scan.End)
	case *wire.Request_Snapshot:
		return p.checkRange(operation.Snapshot.Start, operation.Snapshot.End)
	case *wire.Request_Traverse:
		return p.checkReadKeys(operation.Traverse.Keys...)
	case *wire.Request_Watch:
		return p.checkWatch(operation.Watch)
	case *wire.Request_Call:
		return p.checkCall(operation.Call)
	case *wire.Request_Resolve:
		return p.checkResolve(operation.Resolve)
	case *wire.Request_Indexes: // the list has only the indexes with readable prefixes
		if _, isChange := operation.Indexes.GetChangedName(); isChange {
			return p.deny("create, change or drop indexes: that needs the admin right")
		} else if operation.Indexes.GetSchemas().IsChange() {
			return p.deny("set or drop schemas: that needs the admin right")
		}
		return nil
	case *wire.Request_Query:
		if len(p.Ranges) > 0 {
			return nil
		}
		return p.checkAnyReadRight() // the front end knows the prefix of an index
	case *wire.Request_Feed:
		return p.checkAnyReadRight() // the feed knows the prefixes of a consumer
	case *wire.Request_Routes, *wire.Request_RenewToken:
		return nil
	default: // also every kind of request that is added later
		return p.deny("send administrative requests: that needs the admin right")
	}
}

// checkResolve leaves the attempts of transactions to writers, because resolving can abort them. Whoever may call a
// function must be able to resolve the call.
func (p *Principal) checkResolve(resolve *wire.ResolveRequest) *wire.Failure {
	isCall := wire.AttemptID{Nonce: resolve.AttemptNonce}.GetKind() == wire.CallAttempt
	switch {
	case isCall && len(p.Read)+len(p.Write)+len(p.Call) == 0:
		return p.deny("resolve calls: that needs a read, write or call right")
	case !isCall && len(p.Write) == 0:
		return p.deny("resolve attempts: that needs a write right")
	}
	return nil
}

// checkStoredData limits a principal without a write right to what the cancellation of an idempotency key stores.
func (p *Principal) checkStoredData(commit *wire.Commit) *wire.Failure {
	storesData := func(part *wire.Part) bool {
		return len(part.GetAdds()) > 0 || slices.ContainsFunc(part.GetWrites(), func(write *wire.Write) bool {
			return len(write.GetContent()) > cancellationContentBytes || len(write.GetRefEdits()) > 0
		})
	}
	if len(p.Write) == 0 && (len(commit.GroupChanges) > 0 || slices.ContainsFunc(commit.Parts, storesData)) {
		return p.deny("store data: that needs a write right")
	}
	return nil
}

func (p *Principal) checkWatch(watch *wire.WatchRequest) *wire.Failure {
	for _, prefix := range slices.Concat(watch.Prefixes, watch.Query.GetPrefixes()) {
		if !p.CanRead(prefix) { // then every key that starts with it is readable too
			return p.deny("watch prefix %q", prefix)
		}
	}
	for _, key := range watch.Keys {
		if !p.CanRead(key) && p.mayRead(key) {
			return p.deny("watch key %q, which only a range covers: make it the root of a live traversal", key)
		}
	}
	return p.checkReadKeys(slices.Concat(watch.Keys, watch.Query.GetRoots())...)
}

func (p *Principal) checkParts(parts []*wire.Part) *wire.Failure {
	// Parts without keys would still be logged. A call right covers only the principal's idempotency keys.
	isEmpty := func(part *wire.Part) bool { return len(part.GetReads())+len(part.GetWrites()) == 0 }
	if len(p.Read)+len(p.Write)+len(p.Ranges) == 0 && (len(p.Call) == 0 || len(parts) == 0 || slices.ContainsFunc(parts, isEmpty)) {
		return p.deny("run transactions: that needs a read right or a write right")
	}
	for _, part := range parts {
		for _, read := range part.GetReads() {
			if failure := p.checkReadKeys(read.GetKey()); failure != nil {
				return failure
			}
		}
		for _, scanned := range part.GetRanges() {
			if index.IsEntryKey(scanned.GetStart()) { // the front end checks it, as for a query
				continue
			}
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

func (p *Principal) checkAnyReadRight() *wire.Failure {
	if len(p.Read)+len(p.Write) == 0 {
		return p.deny("run queries: that needs a read right")
	}
	return nil
}

func (p *Principal) checkReadKeys(keys ...string) *wire.Failure {
	for _, key := range keys {
		if !p.mayRead(key) {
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
