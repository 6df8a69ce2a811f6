package main

import "slices"

// graph is a directed graph of comparable nodes.
type graph struct {
	indexes map[any]int
	nodes   []any
	edges   [][]int
}

func newGraph() *graph { return &graph{indexes: map[any]int{}} }

// addReachableEdges adds the edges of other that can be reached from root, in either graph. It follows
// only those of other that lead to a node for which isIncluded holds.
func (g *graph) addReachableEdges(root any, other *graph, isIncluded func(node any) bool) {
	isQueued := map[int]bool{g.addNode(root): true}
	for queue := []int{g.addNode(root)}; len(queue) > 0; queue = queue[1:] {
		node := g.nodes[queue[0]]
		if index, found := other.indexes[node]; found {
			for _, target := range other.edges[index] {
				if isIncluded(other.nodes[target]) {
					g.addEdge(node, other.nodes[target])
				}
			}
		}
		for _, target := range g.edges[queue[0]] {
			if !isQueued[target] {
				isQueued[target], queue = true, append(queue, target)
			}
		}
	}
}

func (g *graph) addNode(node any) int {
	index, found := g.indexes[node]
	if !found {
		index = len(g.nodes)
		g.indexes[node], g.nodes, g.edges = index, append(g.nodes, node), append(g.edges, nil)
	}
	return index
}

func (g *graph) addEdge(from, to any) {
	source, target := g.addNode(from), g.addNode(to)
	g.edges[source] = append(g.edges[source], target)
}

// findCycle returns the nodes of one cycle in order, or nil. It searches depth first.
func (g *graph) findCycle() []any {
	isVisited, isOnPath := make([]bool, len(g.nodes)), make([]bool, len(g.nodes))
	var path, cycle []any
	var visit func(int) bool
	visit = func(index int) bool {
		if isOnPath[index] {
			cycle = path[slices.Index(path, g.nodes[index]):]
			return true
		}
		if isVisited[index] {
			return false
		}
		isVisited[index], isOnPath[index], path = true, true, append(path, g.nodes[index])
		if slices.ContainsFunc(g.edges[index], visit) {
			return true
		}
		isOnPath[index], path = false, path[:len(path)-1]
		return false
	}
	for index := range g.nodes {
		if visit(index) {
			return cycle
		}
	}
	return nil
}
