package link

import "github.com/dalmoor-freight/qgraph/internal/base/accrual"

// shareSuspicion tells every server that server is silent. Most are not its replication peers, and
// would find out only after a request to it had gone unanswered for a whole timeout.
func (t *Table) shareSuspicion(server uint32) {
	for _, l := range t.links {
		if l.isAlive() && l.server != t.process.Server {
			batch := t.openBatch(l)
			batch.SilentServers = append(batch.SilentServers, server)
		}
	}
}

// handleSuspicions pings the servers that another has found silent. The fault may be in that one's
// link, so a report only shortens the timeout.
func (t *Table) handleSuspicions(servers []uint32) {
	for _, server := range servers {
		if server == t.process.Server || t.process.Layout.FindServer(server) == nil {
			continue
		}
		if l := t.activate(server); l.isAlive() {
			l.accrual.RecordReport()
			l.level = accrual.Late
			if !l.accrual.HasProbe() {
				t.probe(l)
			}
			t.updateUnresponsiveServers()
		}
	}
}

// updateUnresponsiveServers makes a new list, because batches for clients refer to the last one.
func (t *Table) updateUnresponsiveServers() {
	t.unresponsiveServers = nil
	for _, l := range t.active {
		if (l.isBroken || l.isSilent() || l.accrual.IsReported()) && t.process.Layout.FindServer(l.server) != nil {
			t.unresponsiveServers = append(t.unresponsiveServers, l.server)
		}
	}
}

// GetUnresponsiveServers returns the servers that this one suspects, or that another does.
func (t *Table) GetUnresponsiveServers() []uint32 { return t.unresponsiveServers }
