package fleet

import (
	"bytes"
	"encoding/json"
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

var testFleet = Fleet{Depots: 100, Trucks: 200, Shipments: 1000}

func tallyValues(t *testing.T, values [][]byte) (tally Tally) {
	for id, value := range values {
		field, err := ParseField(value)
		if err != nil || !json.Valid(value) {
			t.Fatalf("value %q is invalid: %v", value, err)
		}
		tally.AddObject(testFleet.GetObject(int64(id)), field)
	}
	return tally
}

func TestTallyDetectsEveryPartialReassignment(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for writeMask := 1; writeMask < 16; writeMask++ {
		values := make([][]byte, testFleet.CountObjects())
		for id := range values {
			object := testFleet.GetObject(int64(id))
			values[id] = NewValue(object.Kind, testFleet.GetInitialField(object))
		}
		const commitCount = 50
		for commit := range commitCount {
			choice := testFleet.ChooseReassignment(random, DefaultDistribution, 0)
			objects, _ := testFleet.ListObjects(choice, values[testFleet.GetID(Object{Shipment, choice.Shipment})])
			var read [4][]byte
			for index, object := range objects {
				read[index] = bytes.Clone(values[testFleet.GetID(object)])
			}
			written, _ := Apply(objects, read)
			for index, object := range objects {
				if commit > 0 || writeMask&(1<<index) != 0 {
					values[testFleet.GetID(object)] = written[index]
				}
			}
		}
		tally := tallyValues(t, values)
		valid := tally.Verify(testFleet) == nil && VerifyCommitCount(tally.DepotCommits, commitCount, 0) == nil
		// Mask 8 writes only the depot, which the tally cannot tell from a whole commit.
		if expected := writeMask == 15 || writeMask == 8; valid != expected {
			t.Errorf("write mask %04b: valid = %v, expected %v", writeMask, valid, expected)
		}
	}
}

func TestHotSetIsZipfDistributedAndMoves(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	const sampleCount = 400_000
	for elapsed, hottest := range map[time.Duration]int64{0: 0, 25 * time.Second: 80} {
		counts, hotCount := map[int64]float64{}, 0.0
		for range sampleCount {
			if choice := testFleet.ChooseReassignment(random, DefaultDistribution, elapsed); choice.Hot {
				counts[choice.Depot]++
				hotCount++
			}
		}
		if len(counts) != HotDepotCount || math.Abs(hotCount/sampleCount-0.05) > 0.002 || math.Abs(counts[hottest]/counts[hottest+1]-2) > 0.2 {
			t.Errorf("after %v: %v hot samples with counts %v", elapsed, hotCount, counts)
		}
	}
}

func FuzzParseField(f *testing.F) {
	f.Add(NewValue(Truck, math.MinInt64))
	f.Fuzz(func(t *testing.T, value []byte) {
		field, err := ParseField(value)
		if err != nil {
			return
		}
		if edited, err := ParseField(EditValue(value, field, time.Now())); err != nil || edited != field {
			t.Errorf("field %d became %d with error %v", field, edited, err)
		}
	})
}
