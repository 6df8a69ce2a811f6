package wire

import (
	"math/rand/v2"
	"testing"
)

func drawLayout(random *rand.Rand, version uint64) *Layout {
	const shardCount = 6
	drawSets := func(minLength int) (sets []*ReplicaSet) {
		for range shardCount {
			sets = append(sets, &ReplicaSet{Servers: []uint32{1 + random.Uint32N(2), 3}[:minLength+random.IntN(3-minLength)]})
		}
		return sets
	}
	layout := &Layout{ClusterId: 7, Version: version, Shards: drawSets(1), Rebalancing: random.IntN(2) == 0}
	for id := range uint32(5) {
		if random.IntN(4) > 0 {
			layout.Servers = append(layout.Servers, &ServerInfo{Id: id + 1, Draining: random.IntN(3) == 0})
		}
	}
	if random.IntN(3) > 0 {
		layout.Plan = &Plan{InputsDigest: random.Uint64(), Shards: drawSets(0)}
		layout.Outages = []*Outage{{Server: 2, StartTime: random.Uint64()}}
	}
	return layout
}

func TestLayoutDeltaReproducesTheLayout(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		base, expected := drawLayout(random, 4), drawLayout(random, 6)
		baseCopy, expectedCopy, received := base.CloneVT(), expected.CloneVT(), &LayoutDelta{}
		MustDecode(Encode(NewLayoutDelta(base, expected)), received)
		if actual := received.Apply(base); !Equal(actual, expectedCopy) {
			t.Fatalf("the delta from %v gives %v, expected %v", base, actual, expectedCopy)
		}
		if !Equal(base, baseCopy) || !Equal(expected, expectedCopy) {
			t.Fatalf("the delta has changed its arguments %v and %v", baseCopy, expectedCopy)
		}
		if actual := received.Apply(drawLayout(random, 5)); actual != nil {
			t.Fatalf("a delta from version 4 applies to version 5, and gives %v", actual)
		}
	}
}
