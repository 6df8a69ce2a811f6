package link

// FlushID names one flush of one process. Whatever that process did in or before Round precedes the
// receipt of the flush, which orders events on two servers without a clock.
type FlushID struct{ Incarnation, Round uint64 }

// GetRound returns the number of this server's next flush.
func (t *Table) GetRound() uint64 { return t.round }

// ListReceivedFlushes returns the last flush that was received from each server, by server ID.
func (t *Table) ListReceivedFlushes() []FlushID {
	flushes := make([]FlushID, len(t.links))
	for server, l := range t.links {
		flushes[server] = FlushID{l.incarnation, l.receivedRound}
	}
	flushes[t.process.Server].Round = t.round - 1
	return flushes
}
