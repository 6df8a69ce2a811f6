package frontend

import (
	"slices"
	"strings"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// restrictRights returns the session whose read rights apply to a request of s with callerRights, which may be nil. If the
// result is not s, it has only those rights, and serves no request. A restricted s ignores callerRights.
func (s *session) restrictRights(callerRights *wire.ReadRights) *session {
	if callerRights == nil || s.canRead != nil {
		return s
	}
	return &session{canRead: func(key string) bool {
		return !strings.HasPrefix(key, keyspace.SystemPrefix) &&
			slices.ContainsFunc(callerRights.Prefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) })
	}}
}
