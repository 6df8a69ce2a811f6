package history

import (
	"cmp"
	"slices"
	"sort"
	"time"
)

// startIndex lets one edge reach every transaction of a set that started after a given time. It
// is a chain of auxiliary nodes in order of start time, each with an edge to one transaction.
type startIndex struct {
	startTimes []time.Duration
	firstNode  node
}

func (c *checker) newStartIndex(nodes []node) *startIndex {
	slices.SortFunc(nodes, func(a, b node) int {
		return cmp.Compare(c.transactions[a].StartTime, c.transactions[b].StartTime)
	})
	index := &startIndex{firstNode: c.graph.addNodes(len(nodes))}
	for i, n := range nodes {
		index.startTimes = append(index.startTimes, c.transactions[n].StartTime)
		link := index.firstNode + node(i)
		c.graph.addEdge(link, n, auxiliary)
		if i > 0 {
			c.graph.addEdge(link-1, link, auxiliary)
		}
	}
	return index
}

func (s *startIndex) findStartedAfter(limit time.Duration) node {
	i := sort.Search(len(s.startTimes), func(i int) bool { return s.startTimes[i] > limit })
	if i == len(s.startTimes) {
		return noNode
	}
	return s.firstNode + node(i)
}

func (c *checker) addRealTimeEdges() {
	nodes := c.listCommitted()
	index := c.newStartIndex(nodes)
	for _, n := range nodes {
		if later := index.findStartedAfter(c.transactions[n].endTime); later != noNode {
			c.graph.addEdge(n, later, realTime)
		}
	}
}
