package node

// CountHotTurns returns the commits on a backlogged hot object that this server has led or coordinated.
// The object's next transaction waits for each, so any delay of them limits its throughput.
func (n *Node) CountHotTurns() uint64 {
	return n.process.Counters.DirectCommits + n.process.Counters.ForwardedDirectCommits
}
