package feed

import (
	"strings"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/cmdline"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

var retentionOff = &wire.Failure{Code: wire.Code_CODE_INVALID, Message: "the cluster retains no changes; an administrator starts that with " + cmdline.FormatInline("changes enable")}

// readRetention passes to done the retention that the cluster had at an instant after the call, or nil if it had none.
// The cluster must have version 3.
func (e *environment) readRetention(done func(*wire.ChangeRetention, *wire.Failure)) {
	readRequest := &wire.ReadRequest{Keys: []string{wire.RetentionKey}, SkipsCache: true}
	e.Session.Submit(&wire.Request{Operation: &wire.Request_Read{Read: readRequest}}, e.deferReply(func(response *wire.Response) {
		if response.Failure != nil {
			done(nil, response.Failure)
			return
		}
		item := response.Items[0]
		var retention *wire.ChangeRetention
		if !item.Absent {
			var content wire.Content
			wire.MustDecode(item.Content, &content)
			retention = wire.DecodeChangeRetention(content.Value)
		}
		part := &wire.Part{Shard: keyspace.FindShard(wire.RetentionKey, uint32(len(e.Process.Layout.Shards))), Reads: []*wire.Read{wire.NewRead(item)}}
		validation := &wire.Request{Operation: &wire.Request_Validate{Validate: &wire.ValidateRequest{Parts: []*wire.Part{part}}}}
		e.Session.Submit(validation, e.deferReply(func(response *wire.Response) { done(retention, response.Failure) }))
	}))
}

// refuseWithoutRetention fails a read on a server that knows of no retention. The failure ends a reader only if the cluster
// has none: a new or returning server may have yet to fetch the metadata.
func (e *environment) refuseWithoutRetention(done func(*wire.Failure)) {
	if !e.Process.Layout.HasVersion(wire.Version3) {
		done(retentionOff)
		return
	}
	e.readRetention(func(retention *wire.ChangeRetention, failure *wire.Failure) {
		switch {
		case failure != nil:
			done(wire.NewFailure(wire.Code_CODE_UNAVAILABLE, "the retention of changes cannot be read now: %s", failure.Message))
		case retention != nil:
			done(wire.NewFailure(wire.Code_CODE_RETRY, "server %d does not retain changes yet", e.Process.Server))
		default:
			done(retentionOff)
		}
	})
}

// checkExclusions refuses a read whose result would be wrong without the transactions that retention, which may be nil, excludes.
func checkExclusions(retention *wire.ChangeRetention, request *wire.ReadFeedRequest) *wire.Failure {
	switch excluded := retention.GetExcludedPrefixes(); {
	case len(excluded) > 0 && request.IsComplete:
		return wire.NewFailure(wire.Code_CODE_INVALID,
			"a continuous backup or a standby needs every change, but the prefixes %q are not retained; run "+cmdline.FormatInline("changes enable")+" without --exclude-prefix", excluded)
	case request.Key != "" && wire.HasAnyPrefix(request.Key, excluded):
		return wire.NewFailure(wire.Code_CODE_INVALID, "the changes of key %q are not retained, because the prefixes %q are excluded", request.Key, excluded)
	}
	return nil
}

// checkOmissions fails if an excluded commit after position may have changed the read's key. It relies on the shards' logs,
// so it holds whichever retention each server knows of.
func (r *read) checkOmissions() *wire.Failure {
	if r.key == "" || r.acceptsOmissions {
		return nil
	}
	var lastUs int64
	for _, omission := range r.fetcher.omissions {
		if strings.HasPrefix(r.key, omission.Prefix) && omission.CommitTime > r.position.GetCompleteTime() && omission.WallTimeUs >= r.fetcher.filter.GetSinceUs() {
			lastUs = max(lastUs, omission.WallTimeUs)
		}
	}
	if lastUs == 0 {
		return nil
	}
	return wire.NewFailure(wire.Code_CODE_CURSOR_EXPIRED,
		"changes of key %q before %s may not be retained, because its prefix was excluded; name a later time, or select the key as a prefix to get those that are",
		r.key, time.UnixMicro(lastUs).Add(time.Second).UTC().Format(time.RFC3339))
}
