package frontend

import (
	"cmp"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/index"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/participant/readset"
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

func (s *session) isHiddenBody(item *wire.Item) bool { return item.Counter == "" && s.isHidden(item) }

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
		// It holds no item, since the object may be another's, and so it gets no prepared write.
		rs.readConditionally(op, &wire.ReadRequest{Keys: read.Keys, Counters: read.Counters, Locations: read.Locations, SkipsCache: read.SkipsCache})
		return true
	}
	validation := request.GetValidate()
	parts := slices.Concat(request.GetCommit().GetParts(), validation.GetParts())
	if !s.readsConditionally(parts) {
		return false
	}
	if validation != nil {
		validation.Wait = 0 // the client polls, because a wake-up could follow a hidden change
		if refresh := validation.Refresh; refresh != nil {
			refresh.FollowedKeys, refresh.FollowedLabels = nil, nil // those could be the references of a hidden version
		}
	}
	rs.checkClaims(s, parts, func(hiddenKeys []string, failure *wire.Failure) {
		switch {
		case failure != nil:
			refuse(failure)
		case len(hiddenKeys) > 0 && !validation.GetRefresh().GetAcceptsRemovedKeys():
			refuse(newStaleFailure(hiddenKeys))
		default:
			op.hiddenKeys = hiddenKeys
			removeReads(parts, hiddenKeys)
			start()
		}
	})
	return true
}

func (s *session) readsConditionally(parts []*wire.Part) bool {
	return s.ranges != nil && slices.ContainsFunc(parts, func(part *wire.Part) bool { return slices.ContainsFunc(part.Reads, s.isConditionalRead) })
}

func removeReads(parts []*wire.Part, sortedKeys []string) {
	for _, part := range parts {
		part.Reads = slices.DeleteFunc(part.Reads, func(read *wire.Read) bool {
			_, found := slices.BinarySearch(sortedKeys, read.Key)
			return found
		})
	}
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
				unconfirmed := response
				if failure != nil {
					response = &wire.Response{Failure: failure}
				}
				if response.Failure.GetCode() == wire.Code_CODE_STALE {
					rs.refreshCounters(op, before.Items, unconfirmed)
				} else {
					op.finish(response)
				}
			})
		})
	})
}

// refreshCounters sends response with conditional counters that were current together with their bodies (V1). Some of bodies
// have changed since they were read, and a busy one would do so during every further attempt.
func (rs *readService) refreshCounters(op *operation, bodies []*wire.Item, response *wire.Response) {
	s := op.session
	counters := slices.DeleteFunc(slices.Clone(response.Items), func(item *wire.Item) bool { return item.Counter == "" || !s.isConditional(item.Key) })
	request := rs.buildValidation(slices.Concat(bodies, counters))
	request.Refresh = &wire.RefreshOptions{RunUs: uint32((rs.process.Now - op.startedAt).Microseconds())}
	rs.validateReads(op, request, nil, func(refreshed *wire.Response) { op.finish(s.applyRefresh(response, refreshed)) })
}

// applyRefresh returns response with the counters of refreshed, or a refusal if that has failed or has a hidden body.
func (s *session) applyRefresh(response, refreshed *wire.Response) *wire.Response {
	if refreshed.Failure.GetCode() == wire.Code_CODE_STALE {
		return &wire.Response{Failure: wire.NewFailure(wire.Code_CODE_RETRY, "an object has changed while its counters were read")}
	} else if refreshed.Failure != nil {
		return &wire.Response{Failure: refreshed.Failure}
	}
	changes := map[readset.Name]*wire.Item{}
	for _, item := range refreshed.Items {
		if s.isHiddenBody(item) {
			return &wire.Response{Failure: s.newObjectDenial(item.Key)}
		}
		changes[readset.Name{Key: item.Key, Counter: item.Counter}] = item
	}
	for i, item := range response.Items {
		response.Items[i] = cmp.Or(changes[readset.Name{Key: item.Key, Counter: item.Counter}], item)
	}
	return response
}

func (s *session) newObjectDenial(key string) *wire.Failure {
	return wire.NewFailure(wire.Code_CODE_PERMISSION_DENIED,
		"%q may not read key %q: it is absent, or outside the ranges of the credential", s.principal, key)
}

// readVisibleBodies passes the response to read to done, unless it finishes op with a failure or because a body is
// hidden. A denial is a read, so it is validated (S8).
func (rs *readService) readVisibleBodies(op *operation, read *wire.ReadRequest, readCount int, done func(*wire.Response)) {
	s := op.session
	rs.calls.startCalls(s, rs.locator.splitRead(read), !read.SkipsCache, func(response *wire.Response) {
		position := slices.IndexFunc(response.Items, s.isHiddenBody)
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
				op.finish(&wire.Response{Failure: s.newObjectDenial(hidden.Key)})
			default:
				op.finish(&wire.Response{Failure: failure})
			}
		})
	})
}

func (rs *readService) buildValidation(items []*wire.Item) *wire.ValidateRequest {
	request := new(wire.ValidateRequest)
	for _, item := range items {
		part := wire.OpenPart(&request.Parts, wire.DecodeLocation(item.Location, rs.locator.getShard(item.Key)))
		part.Reads = append(part.Reads, wire.NewRead(item))
	}
	return request
}

func (rs *readService) validateItems(s *session, items []*wire.Item, done func(*wire.Failure)) {
	rs.calls.startCalls(s, appendValidationCalls(nil, rs.buildValidation(items)), false, func(response *wire.Response) { done(response.Failure) })
}

// claim is what a read set has of a conditional key.
type claim struct {
	part    *wire.Part
	hasBody bool
	version uint64 // the highest one of the body
}

// checkClaims passes to done, in ascending order, the conditional keys of parts whose objects are hidden, or have not reached
// their claimed versions. Versions only grow (P4), so no leader can confirm a guess about a hidden version of another one.
// A read of only counters gets that of the body.
func (rs *readService) checkClaims(s *session, parts []*wire.Part, done func(hiddenKeys []string, failure *wire.Failure)) {
	claims := map[string]*claim{}
	var keys, hiddenKeys []string
	for _, part := range parts {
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
	var checkPage func()
	takePage := func(response *wire.Response) {
		for _, item := range response.Items {
			switch c := claims[item.Key]; {
			case c == nil:
			case s.isHidden(item) || item.Version < c.version:
				hiddenKeys = append(hiddenKeys, item.Key)
			case !c.hasBody:
				c.part.Reads = append(c.part.Reads, wire.NewRead(item))
			}
			delete(claims, item.Key)
		}
		if keys = slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return claims[key] == nil }); response.Failure == nil && len(keys) > 0 {
			checkPage()
			return
		}
		slices.Sort(hiddenKeys)
		done(hiddenKeys, response.Failure)
	}
	checkPage = func() {
		read := &wire.ReadRequest{Keys: keys[:min(len(keys), keyspace.MaxKeysPerRead)], SkipsCache: true}
		rs.calls.startCalls(s, rs.locator.splitRead(read), false, takePage)
	}
	checkPage()
}

func newStaleFailure(keys []string) *wire.Failure {
	slices.Sort(keys) // their order could tell which shard has each
	return &wire.Failure{Code: wire.Code_CODE_STALE, Message: "an object has changed since it was read", StaleKeys: keys}
}

// hideRefresh returns the response to the validation of op without its hidden objects. The set has the body of each of its
// conditional counters, so a counter is visible unless that body is hidden.
func (rs *readService) hideRefresh(op *operation, response *wire.Response) *wire.Response {
	s, request, refresh := op.session, op.validation.request, response.Refresh
	if s.ranges == nil || !slices.ContainsFunc(response.Items, s.isHidden) && len(op.hiddenKeys) == 0 || response.Failure != nil {
		return response
	}
	isInRequest, isHidden, removedKeys := map[string]bool{}, map[string]bool{}, op.hiddenKeys
	for _, part := range request.Parts {
		for _, read := range part.Reads {
			isInRequest[read.Key] = true
		}
	}
	for _, item := range response.Items {
		if isHidden[item.Key] = isHidden[item.Key] || s.isHiddenBody(item); item.Counter == "" && isHidden[item.Key] && isInRequest[item.Key] {
			removedKeys = append(removedKeys, item.Key)
		}
	}
	response.Items = slices.DeleteFunc(response.Items, func(item *wire.Item) bool {
		return isHidden[item.Key] || item.Counter != "" && s.isConditional(item.Key) && !isInRequest[item.Key]
	})
	if len(removedKeys) == 0 {
		return response
	}
	if refresh != nil && request.Refresh.AcceptsRemovedKeys {
		refresh.RemovedKeys = slices.Sorted(slices.Values(removedKeys)) // their order could tell when each has left
		return response
	}
	if refresh.GetLock() != 0 {
		rs.calls.forwardRelease(&wire.Release{Transaction: refresh.Lock, Shards: slices.Clone(refresh.LockShards)})
	}
	return &wire.Response{Failure: newStaleFailure(removedKeys)}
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
