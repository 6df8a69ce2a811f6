package wire

import (
	"slices"
	"testing"
)

func TestClusterNamesEverySuccessorThatItHasSeen(t *testing.T) {
	layout := &Layout{ClusterId: 1, ClusterRole: &ClusterRole{Term: 4, Succession: &Succession{Former: &RemoteCluster{Id: 2, Term: 2}}}}
	for _, fence := range []*RemoteCluster{{Id: 5, Term: 3}, {Id: 3, Term: 7}, {Id: 4, Term: 8}} {
		layout.Fence = layout.MergeFence(fence)
	}
	layout.ClusterRole.Succession.AddLater(layout.DescribeAsRemote(), []*RemoteCluster{{Id: 2, Term: 6}, {Id: 1, Term: 4}, {Id: 6, Term: 1}})
	layout.ClusterRole.Succession.EndFencing(2)
	expectIDs := func(clusters []*RemoteCluster, expected ...uint64) {
		t.Helper()
		var ids []uint64
		for _, cluster := range clusters {
			ids = append(ids, cluster.Id)
		}
		if slices.Sort(ids); !slices.Equal(ids, expected) {
			t.Errorf("the clusters are %v, expected %v", ids, expected)
		}
	}
	expectIDs(layout.ListRivals(), 2, 3, 4)
	role := layout.ClusterRole.CloneVT()
	layout.MakePrimary(role, 9, &Succession{Former: layout.Fence})
	expectIDs(role.Succession.ListUnfenced(), 2, 3, 4)
}
