package txn

import (
	"fmt"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func TestAnchorPredictorFollowsTheWorkload(t *testing.T) {
	const shardCount, noAnchor = 1024, -1
	var predictor anchorPredictor
	listKeys := func(number int) []string {
		return []string{fmt.Sprint("truck/", number), fmt.Sprint("depot/", number), fmt.Sprint("driver/", number)}
	}
	findLocation := func(keys []string, anchorIndex int) uint32 {
		if anchorIndex == noAnchor {
			return 0
		}
		return wire.EncodeLocation(keyspace.FindShard(keys[anchorIndex], shardCount))
	}
	for _, anchorIndex := range []int{noAnchor, 1, 0, 2, noAnchor} {
		for number := range maxAnchorScore {
			keys := listKeys(number)
			location := findLocation(keys, anchorIndex)
			predictor.recordRead(keys, []*wire.Item{{Key: keys[2], Location: location}, {Key: keys[0], Location: location}, {Key: keys[1], Location: location}}, shardCount)
		}
		keys := listKeys(1000)
		if guess, expected := predictor.guessLocation(keys, shardCount), findLocation(keys, anchorIndex); guess != expected {
			t.Errorf("with the anchor at index %d the guess is %d, expected %d", anchorIndex, guess, expected)
		}
		if guess := predictor.guessLocation(keys[:2], shardCount); guess != 0 {
			t.Errorf("a read of another length has the guess %d, expected none", guess)
		}
	}
}
