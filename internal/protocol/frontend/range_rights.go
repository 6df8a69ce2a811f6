package frontend

import (
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/index"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/query"
	"github.com/dalmoor-freight/qgraph/internal/protocol/watch"
)

// This file enforces rights on ranges (A1). A key is conditional for a session if only a range covers it. A version of
// its object is hidden unless it exists and is in such a range, and no response may tell two hidden versions apart.
//
// session.canRead refuses every conditional key, so whatever does not know of ranges leaves those objects out.

// maxDenialReadCount bounds the reads of a hidden object that keeps changing before its denial can be confirmed.
const maxDenialReadCount = 3

func (s *session) isConditional(key string) bool {
	return s.ranges != nil && s.ranges.CoversKey(key) && !s.canRead(key)
}

func (s *session) isHidden(item *wire.Item) bool {
	return s.isConditional(item.Key) && !s.ranges.AllowsItem(item)
}

func (s *session) isConditionalRead(read *wire.Read) bool { return s.isConditional(read.Key) }

func (s *session) isConditionalRedirect(redirect *wire.Redirect) bool {
	return s.isConditional(redirect.Read.Key)
}

// newMemberFilter returns nil for a client without ranges.
func newMemberFilter(identity Identity) *watch.MemberFilter {
	if identity.Ranges == nil {
		return nil
	}
	rights := &session{canRead: identity.CanRead, ranges: identity.Ranges} // a shared live query outlasts the real one
	return &watch.MemberFilter{Name: identity.RightsName, IsHidden: rights.isHidden}
}

// compileRangeQuery follows the denial of source by the prefixes of s.
func (cc *catalogCache) compileRangeQuery(s *session, source *wire.Query, denial *wire.Failure) (*query.Plan, *wire.Failure) {
	x := query.FindIndex(source, cc.current)
	if x == nil || !s.ranges.CoversKey(x.Definition.Prefix) {
		return nil, denial
	}
	plan, failure := query.Compile(source, cc.current, cc.process.Layout, nil)
	if failure == nil && !s.ranges.AllowsEntries(x, keyspace.FindCommonPrefix(plan.Start, plan.End)) {
		return nil, newRangeDenial(x)
	}
	return plan, failure
}

func newRangeDenial(x *index.Index) *wire.Failure {
	return wire.NewFailure(wire.Code_CODE_PERMISSION_DENIED,
		"the query of index %q is not within a range that the client may read: its equal values must be those of the range's fields", x.Definition.Name)
}

// guardRequest reports whether it has taken over request, because that names conditional keys. It calls start, possibly
// later, if the request may go on.
func (rs *readService) guardRequest(op *operation, request *wire.Request, refuse func(*wire.Failure), start func()) bool {
	s := op.session
	if read := request.GetRead(); read != nil && slices.ContainsFunc(read.Keys, s.isConditional) {
		// It takes no lock, since the object may be another's, and so it gets no prepared write.
		rs.readConditionally(op, &wire.ReadRequest{Keys: read.Keys, Counters: read.Counters, Locations: read.Locations, SkipsCache: read.SkipsCache})
		return true
	}
	claims := map[string]*claim{}
	var keys []string
	for _, part := range slices.Concat(request.GetCommit().GetParts(), request.GetValidate().GetParts()) {
		for _, read := range part.Reads {
			if !s.isConditionalRead(read) {
				continue
			} else if claims[read.Key] == nil {
				keys, claims[read.Key], part.Reads = append(keys, read.Key), &claim{part: part}, slices.Clip(part.Reads) // an arena has more after them
			}
			if c := claims[read.Key]; read.Counter == "" {
				c.version, c.hasBody = max(c.version, read.Version), true
			}
		}
	}
	if len(keys) == 0 {
		return false
	}
	if validation := request.GetValidate(); validation != nil {
		validation.Wait = 0 // the client polls, because a wake-up could follow a hidden change
		if refresh := validation.Refresh; refresh != nil {
			refresh.FollowedKeys, refresh.FollowedLabels = nil, nil // those could be the references of a hidden version
		}
	}
	rs.checkClaims(s, keys, claims, refuse, start)
	return true
}

// readConditionally answers read. A counter is visible while its object's body is, so the bodies are read before the
// counters, and validated after them.
func (rs *readService) readConditionally(op *operation, read *wire.ReadRequest) {
	s, bodies := op.session, &wire.ReadRequest{SkipsCache: true}
	for i, counter := range read.Counters {
		if counter != "" && s.isConditional(read.Keys[i]) {
			bodies.Keys = append(bodies.Keys, read.Keys[i])
		}
	}
	if slices.Sort(bodies.Keys); len(bodies.Keys) == 0 {
		rs.readVisibleBodies(op, read, 1, op.finish)
		return
	}
	bodies.Keys = slices.Compact(bodies.Keys)
	rs.readVisibleBodies(op, bodies, 1, func(before *wire.Response) {
		rs.readVisibleBodies(op, read, 1, func(response *wire.Response) {
			isChecked := map[string]bool{}
			for _, item := range before.Items {
				isChecked[item.Key] = true
			}
			response.Items = slices.DeleteFunc(response.Items, func(item *wire.Item) bool { // the client asks for those again
				return item.Counter != "" && s.isConditional(item.Key) && !isChecked[item.Key]
			})
			rs.validateItems(s, before.Items, func(failure *wire.Failure) {
				if failure.GetCode() == wire.Code_CODE_STALE {
					failure = wire.NewFailure(wire.Code_CODE_RETRY, "an object has changed while its counters were read")
				}
				if failure != nil {
					response = &wire.Response{Failure: failure}
				}
				op.finish(response)
			})
		})
	})
}

// readVisibleBodies passes the response to read to done, unless it finishes op with a failure or because a body is
// hidden. A denial is a read, so it is validated (S8).
func (rs *readService) readVisibleBodies(op *operation, read *wire.ReadRequest, readCount int, done func(*wire.Response)) {
	s := op.session
	rs.calls.startCalls(s, rs.locator.splitRead(read), !read.SkipsCache, func(response *wire.Response) {
		position := slices.IndexFunc(response.Items, func(item *wire.Item) bool { return item.Counter == "" && s.isHidden(item) })
		if response.Failure != nil {
			op.finish(response)
			return
		} else if position < 0 {
			done(response)
			return
		}
		hidden := response.Items[position]
		rs.validateItems(s, []*wire.Item{hidden}, func(failure *wire.Failure) {
			switch isStale := failure.GetCode() == wire.Code_CODE_STALE; {
			case isStale && readCount < maxDenialReadCount:
				rs.readVisibleBodies(op, read, readCount+1, done)
			case isStale || failure == nil:
				op.finish(&wire.Response{Failure: wire.NewFailure(wire.Code_CODE_PERMISSION_DENIED,
					"%q may not read key %q: it is absent, or outside the ranges of the credential", s.principal, hidden.Key)})
			default:
				op.finish(&wire.Response{Failure: failure})
			}
		})
	})
}

func (rs *readService) validateItems(s *session, items []*wire.Item, done func(*wire.Failure)) {
	request := new(wire.ValidateRequest)
	for _, item := range items {
		part := wire.OpenPart(&request.Parts, wire.DecodeLocation(item.Location, rs.locator.getShard(item.Key)))
		part.Reads = append(part.Reads, wire.NewRead(item))
	}
	rs.calls.startCalls(s, appendValidationCalls(nil, request), false, func(response *wire.Response) { done(response.Failure) })
}

// claim is what a read set has of a conditional key.
type claim struct {
	part    *wire.Part
	hasBody bool
	version uint64 // the highest one of the body
}

// checkClaims calls start unless the object of one of keys is hidden, or has not reached its claimed version. Versions
// only grow (P4), so no leader can then confirm a guess about a hidden version. A read of only counters gets that of the body.
func (rs *readService) checkClaims(s *session, keys []string, claims map[string]*claim, refuse func(*wire.Failure), start func()) {
	read := &wire.ReadRequest{Keys: keys[:min(len(keys), keyspace.MaxKeysPerRead)], SkipsCache: true}
	rs.calls.startCalls(s, rs.locator.splitRead(read), false, func(response *wire.Response) {
		var staleKeys []string
		for _, item := range response.Items {
			switch c := claims[item.Key]; {
			case c == nil:
			case s.isHidden(item) || item.Version < c.version:
				staleKeys = append(staleKeys, item.Key)
			case !c.hasBody:
				c.part.Reads = append(c.part.Reads, wire.NewRead(item))
			}
			delete(claims, item.Key)
		}
		switch {
		case response.Failure != nil:
			refuse(response.Failure)
		case len(staleKeys) > 0:
			refuse(newStaleFailure(staleKeys))
		case len(claims) > 0:
			rs.checkClaims(s, slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return claims[key] == nil }), claims, refuse, start)
		default:
			start()
		}
	})
}

func newStaleFailure(keys []string) *wire.Failure {
	slices.Sort(keys) // their order could tell which shard has each
	return &wire.Failure{Code: wire.Code_CODE_STALE, Message: "an object has changed since it was read", StaleKeys: keys}
}

// removeConditionalReads keeps an advisory lock off the objects that may be another's. The commit validates those reads.
func (s *session) removeConditionalReads(request *wire.LockRequest) {
	for _, part := range request.Parts {
		part.Reads = slices.DeleteFunc(part.Reads, s.isConditionalRead)
	}
}

// hideRefresh returns the response to a validation, or a refusal if its refresh has found a hidden version.
func (rs *readService) hideRefresh(s *session, response *wire.Response) *wire.Response {
	if s.ranges == nil || !slices.ContainsFunc(response.Items, s.isHidden) {
		return response
	}
	if refresh := response.Refresh; refresh.GetLock() != 0 {
		rs.calls.forwardRelease(&wire.Release{Transaction: refresh.Lock, Shards: slices.Clone(refresh.LockShards)})
	}
	return &wire.Response{Failure: newStaleFailure(nil)}
}

// hideObjects removes the hidden versions, and the locations of conditional keys, from the response to a query, a
// traversal, a validation or a commit. The client reads those objects itself.
func (s *session) hideObjects(response *wire.Response) {
	if response.Query != nil {
		response.Items = slices.DeleteFunc(response.Items, s.isHidden)
	}
	response.Redirects = slices.DeleteFunc(slices.Clone(response.Redirects), s.isConditionalRedirect)
	failure := response.Failure
	if failure.GetCode() != wire.Code_CODE_STALE {
		return
	}
	var staleKeys []string
	items := slices.DeleteFunc(slices.Clone(failure.Items), func(item *wire.Item) bool {
		isHidden := s.isHidden(item)
		if isHidden {
			staleKeys = append(staleKeys, item.Key)
		}
		return isHidden
	})
	if slices.ContainsFunc(failure.Redirects, s.isConditionalRedirect) {
		for _, redirect := range failure.Redirects {
			staleKeys = append(staleKeys, redirect.Read.Key)
		}
	}
	if len(staleKeys) > 0 || s.isConditional(failure.Key) { // that names a changed counter
		response.Failure = newStaleFailure(append(staleKeys, failure.StaleKeys...))
		response.Failure.Items = items
	}
}
