package frontend

import (
	"cmp"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/index"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// WorkerPrincipal is the Identity.Principal of the session that runs a server's function calls.
const WorkerPrincipal = "(functions)"

// FeedServer starts a request of the change feed, and later calls reply once.
type FeedServer func(request *wire.FeedRequest, isAbandoned func() bool, reply func(*wire.Response))

var membersMissing = &wire.Failure{Code: wire.Code_CODE_RETRY, Message: "changes are retained, so a batch must list its members"}

// serveFeed does not admit request, because that may wait for long. The FeedServer has limits of its own.
func (h *Frontend) serveFeed(s *session, request *wire.Request) {
	id, feed := request.Id, new(wire.FeedRequest)
	wire.MustDecode(wire.Encode(request.GetFeed()), feed) // a clone would share its strings with the whole frame
	feed.Caller = &wire.FeedCaller{Name: s.principal, IsAdmin: s.canRead == nil, ReadablePrefixes: s.readablePrefixes}
	h.ServeFeed(feed, func() bool { return s.isClosed }, func(response *wire.Response) { h.sessions.sendResponse(s, id, response) })
}

// attachOrigin marks every part of commit as retained or excluded (H7). The first part with a change also gets the principal, the annotation and the members.
// A replica of cluster version 2 would count a part with only index entries as a change, so such a part is marked from version 3.
func (cs *commitService) attachOrigin(s *session, commit *wire.Commit) {
	if retention := cs.process.ChangeRetention; retention.ExcludesCommit(commit) {
		excluded := retention.EncodeExcludedOrigin(commit, cs.process.GetWallTime())
		for _, part := range commit.Parts {
			part.Origin = excluded
		}
		return
	}
	origin := wire.ChangeOrigin{WallTimeUs: cs.process.GetWallTime()}
	timeBytes := origin.SizeVT()
	origin.Members, origin.Principal = commit.Members, cmp.Or(commit.Principal, s.principal)
	if len(origin.Members) == 0 {
		origin.Annotation = commit.Annotation
	}
	if origin.Principal == WorkerPrincipal {
		origin.Principal = wire.AnonymousPrincipal // only a call without a credential names no caller
	}
	hasVersion3 := cs.process.Layout.HasVersion(wire.Version3)
	if index := slices.IndexFunc(commit.Parts, func(part *wire.Part) bool { return !writesOnlyIndexEntries(part) }); index >= 0 && hasVersion3 {
		origin.ListOtherKeys(commit.Parts, commit.Parts[index])
	}
	encoded := wire.Encode(&origin)
	for _, part := range commit.Parts {
		switch {
		case len(part.Writes)+len(part.Adds) == 0:
			part.Origin = encoded[:timeBytes:timeBytes]
		case writesOnlyIndexEntries(part) && hasVersion3:
			part.Origin = wire.IndexOnlyOrigin
		default:
			part.Origin, encoded = encoded, encoded[:timeBytes:timeBytes]
		}
	}
}

func writesOnlyIndexEntries(part *wire.Part) bool {
	return len(part.Adds) == 0 && !slices.ContainsFunc(part.Writes, func(write *wire.Write) bool { return !index.IsEntryKey(write.Key) })
}

// SendFeedRequest sends request to server, which may be this one. reply gets CODE_IN_DOUBT if the response may be lost,
// or takes several seconds longer than wait.
func (h *Frontend) SendFeedRequest(server uint32, request *wire.PeerFeedRequest, wait time.Duration, reply func(*wire.Response)) {
	request.Id = h.forwards.startForward(server, 0, reply)
	h.forwards.byID[request.Id].deadline += wait
	batch := h.links.SendRequest(server)
	batch.FeedRequests = append(batch.FeedRequests, request)
}
