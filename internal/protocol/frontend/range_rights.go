package frontend

import (
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/index"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/query"
	"github.com/dalmoor-freight/qgraph/internal/protocol/watch"
)

// This file enforces rights on ranges (R1). A key is conditional for a session if only a range covers it. A version of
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
	plan, failure := query.Compile(source, cc.current, uint32(len(cc.process.Layout.Shards)), nil)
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
		rs.readConditionally(op, &wire.ReadRequest{Keys: read.Keys, Counters: read.Counters, Locations: read.Locations, SkipsCache: read.SkipsCache}, 1)
		return true
	}
	versions := map[string]uint64{} // the highest one that request claims for each conditional key
	var keys []string
	for _, part := range slices.Concat(request.GetCommit().GetParts(), request.GetValidate().GetParts()) {
		for _, read := range part.Reads {
			if s.isConditionalRead(read) {
				keys, versions[read.Key] = append(keys, read.Key), max(versions[read.Key], read.Version)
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
	slices.Sort(keys)
	rs.checkClaimedVersions(s, slices.Compact(keys), versions, refuse, start)
	return true
}

// readConditionally answers read, or denies it if an object is hidden. A denial is a read, so it is validated (S8).
func (rs *readService) readConditionally(op *operation, read *wire.ReadRequest, readCount int) {
	s := op.session
	rs.calls.startCalls(s, rs.locator.splitRead(read), !read.SkipsCache, func(response *wire.Response) {
		position := slices.IndexFunc(response.Items, s.isHidden)
		if position < 0 {
			op.finish(response)
			return
		}
		hidden, calls := response.Items[position], make([]call, 1)
		calls[0].request.Shard = wire.DecodeLocation(hidden.Location, rs.locator.getShard(hidden.Key))
		calls[0].request.Validate = &wire.Part{Reads: []*wire.Read{wire.NewRead(hidden)}}
		rs.calls.startCalls(s, calls, false, func(validation *wire.Response) {
			switch isStale := validation.Failure.GetCode() == wire.Code_CODE_STALE; {
			case isStale && readCount < maxDenialReadCount:
				rs.readConditionally(op, read, readCount+1)
			case isStale || validation.Failure == nil:
				op.finish(&wire.Response{Failure: wire.NewFailure(wire.Code_CODE_PERMISSION_DENIED,
					"%q may not read key %q: it is absent, or outside the ranges of the credential", s.principal, hidden.Key)})
			default:
				op.finish(&wire.Response{Failure: validation.Failure})
			}
		})
	})
}

// checkClaimedVersions calls start unless the object of one of keys is hidden, or has not reached its element of versions.
// Versions only grow (P4), so no leader can then confirm a guess about a hidden version.
func (rs *readService) checkClaimedVersions(s *session, keys []string, versions map[string]uint64, refuse func(*wire.Failure), start func()) {
	read := &wire.ReadRequest{Keys: keys[:min(len(keys), keyspace.MaxKeysPerRead)], SkipsCache: true}
	rs.calls.startCalls(s, rs.locator.splitRead(read), false, func(response *wire.Response) {
		var staleKeys []string
		for _, item := range response.Items {
			if s.isHidden(item) || item.Version < versions[item.Key] {
				staleKeys = append(staleKeys, item.Key)
			}
			delete(versions, item.Key)
		}
		switch {
		case response.Failure != nil:
			refuse(response.Failure)
		case len(staleKeys) > 0:
			refuse(newStaleFailure(staleKeys))
		case len(versions) > 0:
			isChecked := func(key string) bool { _, isPending := versions[key]; return !isPending }
			rs.checkClaimedVersions(s, slices.DeleteFunc(slices.Clone(keys), isChecked), versions, refuse, start)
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
	if len(staleKeys) > 0 {
		response.Failure = newStaleFailure(append(staleKeys, failure.StaleKeys...))
		response.Failure.Items = items
	}
}
