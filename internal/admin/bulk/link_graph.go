package bulk

import (
	"cmp"
	"errors"
	"maps"
	"math/bits"
	"slices"
	"strings"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
)

const (
	// A component has at most 1/minComponentCount of the linked objects, and of a shard's share of them. The second
	// bound is at least minSizeLimit.
	minComponentCount = 16
	minSizeLimit      = 1024
	// Labels after the first maxLabelCount count as the empty one.
	maxLabelCount = 64
	// maxNodeCount lets an int32 hold the index of a node.
	maxNodeCount = 1<<31 - 2
)

// linkGraph divides objects into small connected components of their references. The result does not depend on the
// order of the rows.
//
// Labels are taken in ascending order of their referrers per referent, so a container's list of its elements is first
// and a reference to a tariff is last. The links of one label join components only where the whole result is within the
// size limit. So links across the whole data set, such as to customers, join nothing.
type linkGraph struct {
	labels       map[string]*labelLinks
	maxNodeCount int // as far as countLink and countReferrer tell
	arrays       mappedArrays
	nodes        []node
	nodeIndexes  []int32 // 1 plus the index, by key hash with linear probing
}

type labelLinks struct {
	name                     string
	linkCount, referentCount int
	links                    []link
}

type link struct{ referrer, referent int32 }

// The union-find forests of the nodes: the components, and what they would be with all links of one label.
const (
	components = iota
	trial
)

// node is an object. Two keys with one hash share a node, which affects only their placement.
type node struct {
	keyHash uint64
	// group is that of the node's component, if the node is its anchor. It is 0 until the caller sets it.
	group uint64
	// parents has the parent in each forest, or minus the size of the tree for a root. After findComponents,
	// parents[trial] of a component's root is its anchor.
	parents             [2]int32
	linkCount           int32
	lastLabel           uint8 // 1 plus the index of the last label for which the node was counted as a referent
	isReferrer          bool
	isVisited, isPlaced bool // for the caller
}

// countLink and countReferrer precede allocate, with what addLink will get.
func (g *linkGraph) countLink(label string) {
	if g.labels == nil {
		g.labels = map[string]*labelLinks{"": {}}
	}
	if g.labels[label] == nil && len(g.labels) <= maxLabelCount {
		label = strings.Clone(label)
		g.labels[label] = &labelLinks{name: label}
	}
	g.findLabel(label).linkCount++
	g.maxNodeCount++
}

func (g *linkGraph) countReferrer() { g.maxNodeCount++ }

func (g *linkGraph) findLabel(label string) *labelLinks {
	if found := g.labels[label]; found != nil {
		return found
	}
	return g.labels[""]
}

func (g *linkGraph) allocate() error {
	nodeCount := min(g.maxNodeCount, maxNodeCount)
	nodes, nodesErr := mapArray[node](&g.arrays, nodeCount)
	indexes, indexesErr := mapArray[int32](&g.arrays, nodeCount+nodeCount/2+1)
	links, linksErr := mapArray[link](&g.arrays, g.maxNodeCount)
	if err := errors.Join(nodesErr, indexesErr, linksErr); err != nil {
		return err
	}
	g.nodes, g.nodeIndexes = nodes[:0], indexes
	for _, label := range g.labels {
		label.links, links = links[:0:label.linkCount], links[label.linkCount:]
	}
	return nil
}

// findSlot returns the element of nodeIndexes that has keyHash, or is free for it.
func (g *linkGraph) findSlot(keyHash uint64) *int32 {
	start, _ := bits.Mul64(keyHash, uint64(len(g.nodeIndexes)))
	for position := int(start); ; position = (position + 1) % len(g.nodeIndexes) {
		if slot := &g.nodeIndexes[position]; *slot == 0 || g.nodes[*slot-1].keyHash == keyHash {
			return slot
		}
	}
}

// openNode returns the index of key's node, or -1 past maxNodeCount.
func (g *linkGraph) openNode(key string) int32 {
	keyHash := keyspace.HashKey(key)
	slot := g.findSlot(keyHash)
	if *slot == 0 && len(g.nodes) < cap(g.nodes) {
		g.nodes = append(g.nodes, node{keyHash: keyHash, parents: [2]int32{components: -1}})
		*slot = int32(len(g.nodes))
	}
	return *slot - 1
}

func (g *linkGraph) addLink(referrerKey, label, referentKey string) {
	referrer, referent := g.openNode(referrerKey), g.openNode(referentKey)
	if referrer < 0 || referent < 0 {
		return
	}
	links := g.findLabel(label)
	links.links = append(links.links, link{referrer, referent})
	g.nodes[referrer].isReferrer = true
	for _, index := range [...]int32{referrer, referent} {
		g.nodes[index].linkCount = min(g.nodes[index].linkCount+1, maxNodeCount)
	}
}

func (g *linkGraph) findRoot(forest int, index int32) int32 {
	for {
		parent := g.nodes[index].parents[forest]
		if parent < 0 {
			return index
		}
		if grandparent := g.nodes[parent].parents[forest]; grandparent >= 0 {
			g.nodes[index].parents[forest] = grandparent
		}
		index = parent
	}
}

func (g *linkGraph) joinTrees(forest int, l link) {
	larger, smaller := g.findRoot(forest, l.referrer), g.findRoot(forest, l.referent)
	if g.nodes[larger].parents[forest] > g.nodes[smaller].parents[forest] {
		larger, smaller = smaller, larger
	}
	if larger != smaller {
		g.nodes[larger].parents[forest] += g.nodes[smaller].parents[forest]
		g.nodes[smaller].parents[forest] = larger
	}
}

// findComponents follows the last addLink.
func (g *linkGraph) findComponents(shardCount uint32) {
	sizeLimit := int32(len(g.nodes) / minComponentCount)
	sizeLimit = min(sizeLimit, max(sizeLimit/int32(shardCount), minSizeLimit))
	for _, label := range g.sortLabels() {
		g.joinComponents(label.links, sizeLimit)
	}
	for index := range g.nodes {
		g.nodes[index].parents[trial] = int32(index)
	}
	for index := range g.nodes {
		anchor := &g.nodes[g.findRoot(components, int32(index))].parents[trial]
		if g.nodes[index].isBetterAnchorThan(&g.nodes[*anchor]) {
			*anchor = int32(index)
		}
	}
	g.anchorAtSingleSources()
}

// anchorAtSingleSources prefers the only object of a component that nothing refers to, unless the anchor is only referred to.
// Transactions start at such an object, and an anchor stays on its directory shard, where a client finds it without a hint.
func (g *linkGraph) anchorAtSingleSources() {
	// The group of a component's root counts its sources for now.
	for index := range g.nodes {
		if g.nodes[index].lastLabel == 0 {
			g.nodes[g.findRoot(components, int32(index))].group++
		}
	}
	for index := range g.nodes {
		if g.nodes[index].lastLabel != 0 {
			continue
		}
		root := &g.nodes[g.findRoot(components, int32(index))]
		if root.group == 1 && g.nodes[root.parents[trial]].isReferrer {
			root.parents[trial] = int32(index)
		}
		root.group = 0
	}
}

func (g *linkGraph) sortLabels() []*labelLinks {
	labels := slices.Collect(maps.Values(g.labels))
	for index, label := range labels {
		for _, l := range label.links {
			if referent := &g.nodes[l.referent]; referent.lastLabel != uint8(index+1) {
				referent.lastLabel = uint8(index + 1)
				label.referentCount++
			}
		}
	}
	getFanIn := func(label *labelLinks) float64 {
		return float64(len(label.links)) / float64(max(label.referentCount, 1))
	}
	slices.SortFunc(labels, func(a, b *labelLinks) int {
		return cmp.Or(cmp.Compare(getFanIn(a), getFanIn(b)), cmp.Compare(a.name, b.name))
	})
	return labels
}

// joinComponents overwrites links. It ignores those of an object that has more than sizeLimit, so that a tariff does not
// keep the other links of its label from joining.
func (g *linkGraph) joinComponents(links []link, sizeLimit int32) {
	links = slices.DeleteFunc(links, func(l link) bool {
		return max(g.nodes[l.referrer].linkCount, g.nodes[l.referent].linkCount) > sizeLimit
	})
	startTrial := func(index int32) int32 {
		root := g.findRoot(components, index)
		g.nodes[root].parents[trial] = g.nodes[root].parents[components]
		return root
	}
	for index, l := range links {
		links[index] = link{startTrial(l.referrer), startTrial(l.referent)}
	}
	for _, l := range links {
		g.joinTrees(trial, l)
	}
	for _, l := range links {
		if size := -g.nodes[g.findRoot(trial, l.referrer)].parents[trial]; size <= sizeLimit {
			g.joinTrees(components, l)
		}
	}
}

// isBetterAnchorThan prefers an object that is only referred to, because the cluster may have placed it already.
func (n *node) isBetterAnchorThan(other *node) bool {
	if n.isReferrer != other.isReferrer {
		return other.isReferrer
	}
	return cmp.Or(cmp.Compare(n.linkCount, other.linkCount), cmp.Compare(n.keyHash, other.keyHash)) > 0
}

func (g *linkGraph) hasUnplacedMember() bool {
	return slices.ContainsFunc(g.nodes, func(n node) bool { return !n.isPlaced && n.parents[components] != -1 })
}

// findMember returns the node of key, and the anchor whose group its component takes. Both are nil if key is in no
// component with others.
func (g *linkGraph) findMember(key string) (member, anchor *node) {
	index := *g.findSlot(keyspace.HashKey(key)) - 1
	if index < 0 {
		return nil, nil
	}
	root := &g.nodes[g.findRoot(components, index)]
	if root.parents[components] == -1 {
		return nil, nil
	}
	return &g.nodes[index], &g.nodes[root.parents[trial]]
}
