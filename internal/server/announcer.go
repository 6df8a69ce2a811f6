package server

import (
	"slices"
	"sync"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// announcer tells connected clients when the servers' addresses change, so that they outlive all the servers that their
// Welcome has listed. The zero value is ready for use.
type announcer struct {
	mutex    sync.Mutex
	sessions map[*session]struct{}
}

func haveSameAddresses(first, second *wire.Welcome) bool {
	return slices.Equal(first.Addresses, second.Addresses) && slices.Equal(first.HttpAddresses, second.HttpAddresses) &&
		wire.Equal(first.PreferredZone, second.PreferredZone)
}

func (s *session) sendAddresses(current *wire.Welcome) {
	s.sendBatch(&wire.ResponseBatch{Addresses: current.Addresses, HttpAddresses: current.HttpAddresses, PreferredZone: current.PreferredZone})
}

// addSession takes a session that has sent welcome.
func (a *announcer) addSession(s *session, welcome *wire.Welcome) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.sessions == nil {
		a.sessions = map[*session]struct{}{}
	}
	a.sessions[s] = struct{}{}
	if current := s.instance.newWelcome(); !haveSameAddresses(current, welcome) {
		s.sendAddresses(current)
	}
}

func (a *announcer) removeSession(s *session) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	delete(a.sessions, s)
}

// announceChange must follow the update of instance.layout.
func (a *announcer) announceChange(previous, layout *wire.Layout) {
	current := layout.NewWelcome(0)
	if haveSameAddresses(previous.NewWelcome(0), current) {
		return
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for s := range a.sessions {
		s.sendAddresses(current)
	}
}
