package main

import (
	"maps"
	"slices"
)

// graph is a directed graph of comparable nodes.
type graph struct {
	indexes map[any]int
	nodes   []any
	edges   [][]int
}

func newGraph() *graph { return &graph{indexes: map[any]int{}} }

func (g *graph) clone() *graph {
	edges := make([][]int, len(g.edges))
	for index, targets := range g.edges {
		edges[index] = slices.Clip(targets)
	}
	return &graph{maps.Clone(g.indexes), slices.Clip(g.nodes), edges}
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
