package link

import "github.com/dalmoor-freight/qgraph/internal/base/wire"

// contactPeriod has the cluster times at which a server's current process has sent its first and last new echo. An echo
// proves that the process runs and that messages flow both ways, however late they are.
type contactPeriod struct{ first, last uint64 }

// recordEcho takes a batch that is addressed to this process.
func (l *link) recordEcho(batch *wire.PeerBatch) {
	if batch.EchoedRound > l.echoedRound {
		if l.contact.last = batch.Time; l.contact.first == 0 {
			l.contact.first = batch.Time
		}
	}
	l.echoedRound = batch.EchoedRound
}

// ListContacts returns the contact period of each server that has one.
func (t *Table) ListContacts() *wire.Contacts {
	contacts := &wire.Contacts{}
	for _, l := range t.links {
		if l.contact.last != 0 {
			contacts.Servers = append(contacts.Servers, l.server)
			contacts.FirstTimes, contacts.LastTimes = append(contacts.FirstTimes, l.contact.first), append(contacts.LastTimes, l.contact.last)
		}
	}
	return contacts
}
