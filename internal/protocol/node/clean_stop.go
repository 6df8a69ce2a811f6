package node

import "github.com/dalmoor-freight/qgraph/internal/base/wire"

// StopCleanly ends all output of the node for good, and appends a stop record to the write-ahead log.
// Once the log is synced up to the returned sequence, the next process can inherit this one's vote (S11).
func (n *Node) StopCleanly() (sequence uint64) {
	n.drainInboxes()
	live := n.env
	n.env = stoppedEnvironment{live}
	live.AppendLog(n.paxos.TakeStopBatch())
	return n.GetLogSequence()
}

// stoppedEnvironment discards messages and disk writes. A later log batch or checkpoint would void the
// stop record.
type stoppedEnvironment struct{ Environment }

func (stoppedEnvironment) SendToServer(uint32, *wire.PeerBatch)     {}
func (stoppedEnvironment) SendToClient(uint32, *wire.ResponseBatch) {}
func (stoppedEnvironment) AppendLog(*wire.LogBatch)                 {}
func (stoppedEnvironment) RunAsync(func() error, func())            {}
