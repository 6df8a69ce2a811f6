package shard

import (
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/wire"
)

// listResults returns the result of adds[target] after each subset of the other adds.
func listResults(value int64, adds []*wire.Add, target int) (results []*big.Int) {
	for subset := range 1 << len(adds) {
		if subset>>target&1 == 0 {
			continue
		}
		sum := big.NewInt(value)
		for i, add := range adds {
			if subset>>i&1 == 1 {
				sum.Add(sum, big.NewInt(add.Delta))
			}
		}
		results = append(results, sum)
	}
	return results
}

func TestEscrowAgreesWithEnumerationOfAllOutcomes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	drawValue := func() int64 {
		return []int64{0, 0, 0, 0, math.MaxInt64 - 8, math.MinInt64 + 8}[random.IntN(6)] + random.Int64N(15) - 7
	}
	verdictCounts := map[escrowVerdict]int{}
	for range 20_000 {
		value, adds := drawValue(), make([]*wire.Add, 1+random.IntN(4))
		for i := range adds {
			adds[i] = &wire.Add{Delta: drawValue()}
			if random.IntN(3) == 0 {
				adds[i].Min = new(drawValue())
			}
			if random.IntN(3) == 0 {
				adds[i].Max = new(drawValue())
			}
		}
		countViolations := func(target int) (count int) {
			minimum, maximum := getBounds(adds[target])
			for _, result := range listResults(value, adds, target) {
				if result.Cmp(big.NewInt(minimum)) < 0 || result.Cmp(big.NewInt(maximum)) > 0 {
					count++
				}
			}
			return count
		}
		totalViolations := 0
		for target := range adds {
			totalViolations += countViolations(target)
		}
		verdict := checkEscrow(value, adds[1:], adds[0])
		verdictCounts[verdict]++
		if (verdict == escrowHolds) != (totalViolations == 0) || verdict == escrowViolated && countViolations(0) != 1<<(len(adds)-1) ||
			verdict == escrowUncertain && len(adds) == 1 {
			t.Fatalf("verdict %d for value %d and adds %v, which have %d violations", verdict, value, adds, totalViolations)
		}
	}
	if len(verdictCounts) != 3 {
		t.Fatalf("verdict counts are %v, expected all three", verdictCounts)
	}
}

func TestRefEditsTreatReferencesAsOrderedSet(t *testing.T) {
	ref := func(key string) *wire.Ref { return &wire.Ref{Label: "load", Key: key} }
	var content wire.Content
	mustUnmarshal(applyRefEdits(wire.Encode(&wire.Content{Value: []byte("v"), Refs: []*wire.Ref{ref("a"), ref("b"), ref("c")}}), []*wire.RefEdit{
		{Ref: ref("b"), Remove: true}, {Ref: ref("a")}, {Ref: ref("d")}, {Ref: ref("d")}, {Ref: ref("e")}, {Ref: ref("e"), Remove: true},
	}), &content)
	if expected := []*wire.Ref{ref("a"), ref("c"), ref("d")}; string(content.Value) != "v" || !slices.EqualFunc(content.Refs, expected, (*wire.Ref).EqualVT) {
		t.Fatalf("content is %v, expected value v and references %v", &content, expected)
	}
}

func TestDistantBoundsImplyEscrow(t *testing.T) {
	random, distantCount := rand.New(rand.NewPCG(3, 4)), 0
	drawValue := func() int64 {
		return []int64{0, 0, 0, 0, math.MinInt64 + 20, math.MaxInt64 - 20}[random.IntN(6)] + random.Int64N(41) - 20
	}
	for range 20_000 {
		var summary addSummary
		var adds []*wire.Add
		for range 1 + random.IntN(6) {
			add := &wire.Add{Delta: drawValue()}
			if minimum, maximum := drawValue()/2-20, drawValue()/2+20; random.IntN(3) == 0 {
				add.Min, add.Max = &minimum, &maximum
			}
			summary.include(add)
			if adds = append(adds, add); len(adds) > 1 && random.IntN(3) == 0 {
				summary.exclude(adds[0])
				adds = adds[1:]
			}
		}
		value := drawValue()
		if !summary.areBoundsDistant(value) {
			continue
		}
		distantCount++
		// Any subset of the claimed adds may have votes.
		if verdict := checkEscrow(value, adds[1:1+random.IntN(len(adds))], adds[0]); verdict != escrowHolds {
			t.Fatalf("bounds of %v are distant from %d, but the verdict is %d", adds, value, verdict)
		}
	}
	if distantCount < 1000 {
		t.Fatalf("only %d cases had distant bounds, expected at least 1000", distantCount)
	}
}
