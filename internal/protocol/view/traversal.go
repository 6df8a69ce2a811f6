package view

import (
	"cmp"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// Traversal is the state of a wire.TraverseRequest at a front end. Each round reads the keys that it has reached,
// and their leaders add the objects on the same shards that those lead to.
type Traversal struct {
	// Items is the result so far, in breadth-first order.
	Items []*wire.Item

	request        *wire.TraverseRequest
	walk           *Walk
	received       map[string]*wire.Item
	remainingBytes int
}

// NewTraversal returns a traversal that ends early once it has received about maxBytes.
func NewTraversal(request *wire.TraverseRequest, maxBytes int) *Traversal {
	limit := min(cmp.Or(request.Limit, keyspace.MaxKeysPerRead), keyspace.MaxKeysPerRead)
	request.Labels = wire.LimitLabels(request.Labels)
	walk := NewWalk(request.Keys, request.Labels, request.Depth, int(limit))
	return &Traversal{request: request, walk: walk, remainingBytes: maxBytes}
}

// PlanRound returns the keys to read next, if any, and the search that their leaders may continue from them.
func (t *Traversal) PlanRound() (keys []string, search *wire.ShardView) {
	remaining := t.walk.Nodes[len(t.Items):]
	if len(remaining) == 0 || t.remainingBytes < 0 {
		return nil, nil
	}
	for _, node := range remaining {
		if t.received[node.Key] == nil {
			keys = append(keys, node.Key)
		}
	}
	limit := len(keys) + t.walk.limit - len(t.walk.Nodes)
	return keys, &wire.ShardView{Labels: t.request.Labels, Depth: remaining[0].Depth, Limit: uint32(limit)}
}

// AddItems takes the items of a round, in any order. The search may never reach some of them.
func (t *Traversal) AddItems(items []*wire.Item) {
	if t.received == nil {
		t.received, t.Items = make(map[string]*wire.Item, len(items)), make([]*wire.Item, 0, len(items))
	}
	for _, item := range items {
		t.received[item.Key] = item
		t.remainingBytes -= len(item.Key) + len(item.Content)
	}
	for len(t.Items) < len(t.walk.Nodes) {
		node := t.walk.Nodes[len(t.Items)]
		item := t.received[node.Key]
		if item == nil {
			return
		}
		t.Items = append(t.Items, item)
		t.walk.ExpandNode(node, item.Content)
	}
}

// GetNodes returns the keys that the traversal has reached. Later calls return extensions of the same list.
func (t *Traversal) GetNodes() []Node { return t.walk.Nodes }

// IsTruncated reports whether any limit has ended the traversal early.
func (t *Traversal) IsTruncated() bool { return t.walk.IsTruncated || len(t.Items) < len(t.walk.Nodes) }

// IsComplete reports whether Items has all that the client is expected to read.
func (t *Traversal) IsComplete() bool {
	return len(t.Items) == len(t.walk.Nodes) && (!t.walk.IsTruncated || t.walk.limit < keyspace.MaxKeysPerRead)
}

// BuildValidation returns the request that validates Items, or refreshes them.
func (t *Traversal) BuildValidation(shardCount uint32) *wire.ValidateRequest {
	request := &wire.ValidateRequest{Refresh: &wire.RefreshOptions{}}
	var level *wire.FollowedKeys
	for index, item := range t.Items {
		part := wire.OpenPart(&request.Parts, wire.DecodeLocation(item.Location, keyspace.FindShard(item.Key, shardCount)))
		part.Reads = append(part.Reads, wire.NewRead(item))
		depth := t.walk.Nodes[index].Depth
		if depth == 0 {
			continue
		}
		if depth != level.GetDepth() {
			level = &wire.FollowedKeys{Labels: t.request.Labels, Depth: depth}
			request.Refresh.FollowedKeys = append(request.Refresh.FollowedKeys, level)
		}
		level.Keys = append(level.Keys, item.Key)
	}
	return request
}

// MergeChanges returns Items with the changed bodies of a refresh.
func (t *Traversal) MergeChanges(changes []*wire.Item) []*wire.Item {
	if len(changes) == 0 {
		return t.Items
	}
	for _, item := range changes {
		delete(t.received, item.Key)
	}
	for _, item := range t.Items {
		if t.received[item.Key] != nil {
			changes = append(changes, item)
		}
	}
	return changes
}
