package history

import (
	"fmt"
	"strings"
)

// reportCycles reports one short cycle of each strongly connected component.
func (c *checker) reportCycles() {
	c.graph.sortEdges()
	for _, component := range c.graph.findComponents() {
		members := make(map[node]bool, len(component))
		for _, n := range component {
			members[n] = true
		}
		first := c.chooseFirstEdge(component, members)
		c.reportCycle(append([]edge{first}, c.graph.findPath(first.to, first.from, members)...))
	}
}

// chooseFirstEdge returns the edge that points furthest back in time, which is the likeliest cause.
func (c *checker) chooseFirstEdge(component []node, members map[node]bool) (best edge) {
	bestScore := -never
	for _, n := range component {
		for _, e := range c.graph.getEdges(n) {
			if e.kind == auxiliary || !members[e.to] {
				continue
			}
			score := -never + 1
			if int(e.to) < len(c.transactions) {
				score = c.transactions[n].StartTime - c.transactions[e.to].StartTime
			} else if e.kind == readWrite {
				score = 0
			}
			if score > bestScore {
				best, bestScore = e, score
			}
		}
	}
	return best
}

func (c *checker) reportCycle(cycle []edge) {
	var text strings.Builder
	fmt.Fprintf(&text, "each of %d transactions must precede the next", len(cycle))
	kind := Cycle
	var involved []node
	for i, e := range cycle {
		next := cycle[(i+1)%len(cycle)]
		from, to := c.transactions[e.from], c.transactions[next.from]
		involved = append(involved, e.from)
		fmt.Fprintf(&text, "\n  %v %s %v", from.ID, c.formatEdge(e), to.ID)
		if e.kind == readWrite && c.precedes(next.from, e.from) {
			kind = classifyMissedWrite(from)
		}
	}
	c.report(kind, text.String(), involved...)
}

func (c *checker) formatEdge(e edge) string {
	switch e.kind {
	case writeWrite:
		return fmt.Sprintf("wrote %q before", c.graph.keys[e.key])
	case writeRead:
		return fmt.Sprintf("wrote the version of %q that was read by", c.graph.keys[e.key])
	case readWrite:
		return fmt.Sprintf("read %q without the write of", c.graph.keys[e.key])
	default:
		return "was acknowledged before the start of"
	}
}
