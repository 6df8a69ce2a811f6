package history

import "slices"

// node is a transaction's index or, from len(checker.transactions) on, an auxiliary node.
type node int32

const noNode node = -1

type edgeKind uint8

const (
	writeWrite edgeKind = iota
	writeRead
	readWrite
	realTime
	auxiliary // continues the edge that entered an auxiliary node
)

type edge struct {
	from, to node
	key      int32 // index into graph.keys
	kind     edgeKind
}

// graph is a directed multigraph. After sortEdges, a node's edges are contiguous.
type graph struct {
	nodeCount node
	edges     []edge
	keys      []string
	offsets   []int
}

// selectKey sets the key that labels the edges added from now on.
func (g *graph) selectKey(key string) { g.keys = append(g.keys, key) }

func (g *graph) addNodes(count int) (first node) {
	first = g.nodeCount
	g.nodeCount += node(count)
	return first
}

// addEdge ignores self-loops: a transaction may overwrite what it has read.
func (g *graph) addEdge(from, to node, kind edgeKind) {
	if from != to {
		g.edges = append(g.edges, edge{from, to, int32(len(g.keys) - 1), kind})
	}
}

func (g *graph) sortEdges() {
	g.offsets = make([]int, g.nodeCount+1)
	for _, e := range g.edges {
		g.offsets[e.from+1]++
	}
	for n := range g.nodeCount {
		g.offsets[n+1] += g.offsets[n]
	}
	next := slices.Clone(g.offsets)
	sorted := make([]edge, len(g.edges))
	for _, e := range g.edges {
		sorted[next[e.from]] = e
		next[e.from]++
	}
	g.edges = sorted
}

func (g *graph) getEdges(n node) []edge { return g.edges[g.offsets[n]:g.offsets[n+1]] }

// findComponents returns the strongly connected components with more than one node. It is
// Tarjan's algorithm with an explicit stack.
func (g *graph) findComponents() (components [][]node) {
	type frame struct {
		node            node
		edge, stackSize int32
	}
	const finished = int32(1<<31 - 1)
	order := make([]int32, g.nodeCount) // 0: not visited
	low := make([]int32, g.nodeCount)
	var stack []node
	var frames []frame
	var visitCount int32
	visit := func(n node) {
		visitCount++
		order[n], low[n] = visitCount, visitCount
		frames = append(frames, frame{node: n, stackSize: int32(len(stack))})
		stack = append(stack, n)
	}
	for root := range g.nodeCount {
		if order[root] == 0 {
			visit(root)
		}
		for len(frames) > 0 {
			top := &frames[len(frames)-1]
			if edges := g.getEdges(top.node); int(top.edge) < len(edges) {
				if target := edges[top.edge].to; order[target] == 0 {
					visit(target)
				} else {
					low[top.node] = min(low[top.node], low[target])
					top.edge++
				}
				continue
			}
			if members := stack[top.stackSize:]; low[top.node] == order[top.node] {
				for _, member := range members {
					low[member] = finished
				}
				if len(members) > 1 {
					components = append(components, slices.Clone(members))
				}
				stack = stack[:top.stackSize]
			}
			frames = frames[:len(frames)-1]
		}
	}
	return components
}

// findPath returns a path from start to goal through members with the fewest edges that are not
// auxiliary. It omits the auxiliary edges.
func (g *graph) findPath(start, goal node, members map[node]bool) []edge {
	entering := map[node]edge{start: {}}
	for level := []node{start}; len(level) > 0; {
		var nextLevel []node
		for i := 0; i < len(level); i++ {
			for _, e := range g.getEdges(level[i]) {
				if _, visited := entering[e.to]; visited || !members[e.to] {
					continue
				}
				entering[e.to] = e
				if e.kind == auxiliary {
					level = append(level, e.to)
				} else {
					nextLevel = append(nextLevel, e.to)
				}
			}
		}
		level = nextLevel
	}
	var path []edge
	for n := goal; n != start; n = entering[n].from {
		if entering[n].kind != auxiliary {
			path = append(path, entering[n])
		}
	}
	slices.Reverse(path)
	return path
}
