package escrow

import (
	"math"
	"math/big"
	"math/rand/v2"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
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
	verdictCounts := map[Verdict]int{}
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
			minimum, maximum := GetBounds(adds[target])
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
		verdict := Check(value, adds[1:], adds[0])
		verdictCounts[verdict]++
		if (verdict == Holds) != (totalViolations == 0) || verdict == Violated && countViolations(0) != 1<<(len(adds)-1) ||
			verdict == Uncertain && len(adds) == 1 {
			t.Fatalf("verdict %d for value %d and adds %v, which have %d violations", verdict, value, adds, totalViolations)
		}
	}
	if len(verdictCounts) != 3 {
		t.Fatalf("verdict counts are %v, expected all three", verdictCounts)
	}
}

func TestSatisfiedBoundsImplyEscrow(t *testing.T) {
	random, highLatencyCount := rand.New(rand.NewPCG(3, 4)), 0
	drawValue := func() int64 {
		return []int64{0, 0, 0, 0, math.MinInt64 + 20, math.MaxInt64 - 20}[random.IntN(6)] + random.Int64N(41) - 20
	}
	for range 20_000 {
		var summary Summary
		var adds []*wire.Add
		for range 1 + random.IntN(6) {
			add := &wire.Add{Delta: drawValue()}
			if minimum, maximum := drawValue()/2-20, drawValue()/2+20; random.IntN(3) == 0 {
				add.Min, add.Max = &minimum, &maximum
			}
			summary.Include(add)
			if adds = append(adds, add); len(adds) > 1 && random.IntN(3) == 0 {
				summary.Exclude(adds[0])
				adds = adds[1:]
			}
		}
		value := drawValue()
		if !summary.AreBoundsSatisfied(value) {
			continue
		}
		highLatencyCount++
		// Any subset of the claimed adds may have votes.
		if verdict := Check(value, adds[1:1+random.IntN(len(adds))], adds[0]); verdict != Holds {
			t.Fatalf("bounds of %v are distant from %d, but the verdict is %d", adds, value, verdict)
		}
	}
	if highLatencyCount < 1000 {
		t.Fatalf("only %d cases had distant bounds, expected at least 1000", highLatencyCount)
	}
}
