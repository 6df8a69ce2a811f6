package watch

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

func TestVisitReturnsEachRemainingTargetOnce(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var list targetList
	isUnvisited := map[target]bool{} // has all targets of list
	for range 100 {
		list.startVisit()
		for _, listed := range list.targets {
			isUnvisited[listed] = true
		}
		for isFirst := true; isFirst || list.unvisitedCount > 0; isFirst = false {
			for range 5 {
				if changed := (target{text: fmt.Sprint(random.IntN(50))}); list.contains(changed) {
					list.remove(changed)
					delete(isUnvisited, changed)
				} else {
					list.add(changed)
					isUnvisited[changed] = false
				}
			}
			for _, visited := range list.takeBatch(3) {
				if !isUnvisited[visited] {
					t.Fatalf("a batch has %v, which was removed, added or visited since the start", visited)
				}
				isUnvisited[visited] = false
			}
		}
		for remaining, isMissed := range isUnvisited {
			if isMissed || list.targets[list.indexes[remaining]] != remaining || len(list.targets) != len(isUnvisited) {
				t.Fatalf("%v was not visited, or the list %+v lacks it", remaining, list)
			}
		}
	}
}
