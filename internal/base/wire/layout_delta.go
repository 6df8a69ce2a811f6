package wire

import (
	"slices"

	"google.golang.org/protobuf/reflect/protoreflect"
)

// NewLayoutDelta returns what turns base into layout, which has as many shards. The result shares messages with layout.
func NewLayoutDelta(base, layout *Layout) *LayoutDelta {
	changed := copyLayoutFields(layout)
	delta := &LayoutDelta{BaseVersion: base.Version, Changed: changed}
	changed.Servers = slices.DeleteFunc(slices.Clone(layout.Servers), func(s *ServerInfo) bool { return Equal(s, base.FindServer(s.Id)) })
	for _, server := range base.Servers {
		if layout.FindServer(server.Id) == nil {
			delta.RemovedServers = append(delta.RemovedServers, server.Id)
		}
	}
	delta.Shards, changed.Shards = listChangedSets(base.Shards, layout.Shards)
	if plan := layout.Plan; plan != nil {
		changed.Plan, delta.PlanLength = &Plan{InputsDigest: plan.InputsDigest}, uint32(len(plan.Shards))
		delta.PlanShards, changed.Plan.Shards = listChangedSets(base.Plan.GetShards(), plan.Shards)
	}
	return delta
}

// listChangedSets treats base as if empty sets followed it.
func listChangedSets(base, sets []*ReplicaSet) (shards []uint32, changed []*ReplicaSet) {
	for shard, set := range sets {
		if !slices.Equal(set.Servers, getSet(base, shard).Servers) {
			shards, changed = append(shards, uint32(shard)), append(changed, set)
		}
	}
	return shards, changed
}

var emptySet = &ReplicaSet{}

func getSet(sets []*ReplicaSet, shard int) *ReplicaSet {
	if shard < len(sets) {
		return sets[shard]
	}
	return emptySet
}

// Apply returns the layout that d describes, or nil if base has another version. The result shares messages with both.
func (d *LayoutDelta) Apply(base *Layout) *Layout {
	if d.BaseVersion != base.Version || d.Changed.GetClusterId() != base.ClusterId {
		return nil
	}
	layout := copyLayoutFields(d.Changed)
	isReplaced := func(s *ServerInfo) bool {
		return d.Changed.FindServer(s.Id) != nil || slices.Contains(d.RemovedServers, s.Id)
	}
	layout.Servers = append(slices.DeleteFunc(slices.Clone(base.Servers), isReplaced), d.Changed.Servers...)
	slices.SortFunc(layout.Servers, func(a, b *ServerInfo) int { return int(a.Id) - int(b.Id) })
	layout.Shards = replaceSets(base.Shards, len(base.Shards), d.Shards, d.Changed.Shards)
	if plan := d.Changed.Plan; plan != nil {
		layout.Plan = &Plan{InputsDigest: plan.InputsDigest, Shards: replaceSets(base.Plan.GetShards(), int(d.PlanLength), d.PlanShards, plan.Shards)}
	}
	return layout
}

func replaceSets(base []*ReplicaSet, length int, shards []uint32, changed []*ReplicaSet) []*ReplicaSet {
	sets := make([]*ReplicaSet, length)
	for shard := range sets {
		sets[shard] = getSet(base, shard)
	}
	for index, shard := range shards {
		sets[shard] = changed[index]
	}
	return sets
}

// copyLayoutFields returns a shallow copy of layout, with any fields that are added later.
func copyLayoutFields(layout *Layout) *Layout {
	copied := &Layout{}
	target := copied.ProtoReflect()
	layout.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		target.Set(field, value)
		return true
	})
	return copied
}

// WithForgotten returns a layout that differs from l only in its forgotten servers, and shares its messages.
func (l *Layout) WithForgotten(forgotten []uint32) *Layout {
	copied := copyLayoutFields(l)
	copied.Forgotten = forgotten
	return copied
}
