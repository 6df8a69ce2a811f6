package participant

import (
	"bytes"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/storage"
)

// A body's header is all of it but its content: its version, clock and location. A request that only validates or
// locates objects may name 100,000 of 1 MiB each, so it keeps contents only up to maxUnneededBytes. Those let a refusal
// carry current copies.
const maxUnneededBytes = 1 << 20

// loadHeader makes the header of o's body known, now or before r runs again.
func (ol *objectLoader) loadHeader(r *request, o *object) {
	if !o.Data.isBodyKnown && !o.Data.isHeaderKnown {
		ol.loadValue(r, o, storage.Bodies, true)
	}
}

// loadVersion is loadItem for an item whose version and location are about to be checked.
func (ol *objectLoader) loadVersion(r *request, o *object, counter string) {
	if counter == "" {
		ol.loadHeader(r, o)
	} else {
		ol.loadItem(r, o, counter)
	}
}

// setLoadedHeader takes a stored body for r. If it drops the content, a later load of the body reads storage again.
func (s *objectState) setLoadedHeader(r *request, value []byte) {
	if s.isBodyKnown || s.isHeaderKnown {
		return
	}
	s.body = mustDecodeBody(value)
	if len(s.body.Content) == 0 || r.unneededBytes+len(s.body.Content) <= maxUnneededBytes {
		r.unneededBytes += len(s.body.Content)
		s.isBodyKnown = true
		return
	}
	s.body.Content, s.body.Clock, s.body.Placement = nil, slices.Clone(s.body.Clock), bytes.Clone(s.body.Placement) // they shared value
	s.isHeaderKnown = true
}
