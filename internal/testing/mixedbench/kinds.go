package mixedbench

import (
	"math"
	"time"
)

// The names of the kinds of transaction.
const (
	kindTransfer     = "transfer"
	kindLookup       = "lookup"
	kindRelink       = "relink"
	kindView         = "view"
	kindWideView     = "wide-view"
	kindSlowView     = "slow-view"
	kindLargeUpdate  = "large-update"
	kindSlowUpdate   = "slow-update"
	kindCreateDelete = "create-delete"
	kindDequeue      = "dequeue"
	kindScan         = "scan"
	kindFirstPages   = "first-pages"
	kindAbsentKeys   = "absent-keys"
	kindSettings     = "settings"
	kindOverload     = "overload"
)

// maxFirstPageRanges is the number of ranges that kindFirstPages scans, if the application has as many.
const maxFirstPageRanges = 16

// behavior is the function of a Kind, and an estimate of its work.
type behavior struct {
	run func(*transaction) error
	// usesRanges is false for a kind that uses clusters or only the settings.
	usesRanges bool
	// isLong marks a kind that an application runs a few times a second at most.
	isLong bool
	// The numbers of objects read and written, and of sequential read requests.
	readCount, writeCount, roundCount int
}

func (a *Application) getBehavior(kind Kind) behavior {
	objectCount, chainLength := kind.Size*(a.MemberCount+1), a.DependentReadCount+1
	switch kind.Name {
	case kindTransfer, kindSlowUpdate, kindOverload:
		return behavior{
			run: (*transaction).transferAmount, isLong: kind.Name == kindSlowUpdate,
			readCount: chainLength + 2, writeCount: 4, roundCount: chainLength + 2,
		}
	case kindLookup:
		return behavior{run: (*transaction).lookUpMember, readCount: chainLength, roundCount: chainLength}
	case kindRelink:
		return behavior{run: (*transaction).relinkMember, readCount: 3, writeCount: 2, roundCount: 2}
	case kindView, kindWideView, kindSlowView:
		return behavior{run: (*transaction).viewClusters, isLong: kind.Name != kindView, readCount: objectCount, roundCount: 2}
	case kindLargeUpdate:
		return behavior{
			run: (*transaction).rewriteClusters, isLong: true, readCount: objectCount, writeCount: objectCount, roundCount: 2,
		}
	case kindCreateDelete:
		return behavior{
			run: (*transaction).togglePairs, usesRanges: true, readCount: 2 * kind.Size, writeCount: 2 * kind.Size, roundCount: 1,
		}
	case kindDequeue:
		return behavior{run: (*transaction).dequeuePair, usesRanges: true, readCount: kind.Size, writeCount: 4, roundCount: 1}
	case kindScan:
		return behavior{run: (*transaction).scanRange, usesRanges: true, readCount: a.PairCount, roundCount: 1}
	case kindFirstPages:
		rangeCount := min(maxFirstPageRanges, a.RangeCount)
		return behavior{
			run: (*transaction).viewFirstPages, usesRanges: true, readCount: 2 * kind.Size * rangeCount, roundCount: rangeCount + 1,
		}
	case kindAbsentKeys:
		return behavior{run: (*transaction).viewAbsentKeys, usesRanges: true, readCount: kind.Size, roundCount: 1}
	case kindSettings:
		return behavior{run: (*transaction).updateSettings, isLong: true, readCount: 1, writeCount: 1, roundCount: 1}
	}
	panic("unknown kind of transaction: " + kind.Name)
}

// IsReadOnly reports whether kind runs through View.
func (a *Application) IsReadOnly(kind Kind) bool { return a.getBehavior(kind).writeCount == 0 }

// AssignRates sets rates that are feasible in principle. The application gets a fifth of capacity, which is in
// reassignments per second. Its writers would occupy the most popular cluster or range for half of the time at
// most, if they ran one after the other with the given roundTrip. Every kind runs at least once a second.
func (a *Application) AssignRates(capacity float64, roundTrip time.Duration) {
	const (
		capacityFraction, maxOccupancy = 0.2, 0.5
		minRate, maxLongRate           = 1, 5
		commitRoundCount               = 3
		timePerWrite                   = 20 * time.Microsecond
	)
	var totalWeight float64
	writerWeights := map[bool]float64{} // by usesRanges
	for _, kind := range a.Kinds {
		totalWeight += kind.Weight
		if b := a.getBehavior(kind); b.writeCount > 0 {
			writerWeights[b.usesRanges] += kind.Weight
		}
	}
	for index, kind := range a.Kinds {
		b := a.getBehavior(kind)
		rate := capacity * capacityFraction * kind.Weight / totalWeight / a.estimateCost(b)
		if b.writeCount > 0 {
			duration := kind.ThinkTime + time.Duration(b.roundCount+commitRoundCount)*roundTrip +
				time.Duration(b.writeCount)*timePerWrite
			occupancy := maxOccupancy * kind.Weight / writerWeights[b.usesRanges]
			rate = min(rate, occupancy/duration.Seconds()/a.getHottestFraction(kind, b))
		}
		if b.isLong {
			rate = min(rate, maxLongRate)
		}
		a.Kinds[index].Rate = math.Round(max(rate, minRate))
	}
}

// estimateCost returns the work of one transaction, where a reassignment (four objects of 200 bytes) is about 1.
func (a *Application) estimateCost(b behavior) float64 {
	const costPerRound, costPerRead, costPerWrite, bytesPerDoubling, bytesPerLink = 0.1, 0.05, 0.15, 2000, 30
	objectBytes := a.ItemBytes
	if !b.usesRanges {
		objectBytes = a.MemberBytes + bytesPerLink*max(1, a.MemberCount/b.readCount)
	}
	objectCost := costPerRead*float64(b.readCount) + costPerWrite*float64(b.writeCount)
	return costPerRound*float64(b.roundCount+1) + objectCost*(1+float64(objectBytes)/bytesPerDoubling)
}

// getHottestFraction returns a bound on the fraction of a kind that uses the most popular cluster or range.
func (a *Application) getHottestFraction(kind Kind, b behavior) float64 {
	if b.usesRanges {
		return newZipf(a.RangeCount, a.Skew)[0]
	}
	return min(1, newZipf(a.ClusterCount, a.Skew)[0]+float64(kind.Size)/float64(a.ClusterCount))
}

// newZipf returns the cumulative probabilities of count ranks. Unlike rand.Zipf it allows an exponent of 1 or less.
func newZipf(count int, exponent float64) []float64 {
	cumulative, sum := make([]float64, count), 0.0
	for rank := range cumulative {
		sum += math.Pow(float64(rank+1), -exponent)
		cumulative[rank] = sum
	}
	for rank := range cumulative {
		cumulative[rank] /= sum
	}
	return cumulative
}

// GetUnavoidableWait returns the time for which the named kind may have to wait in any serializable store. A writer
// that thinks in every run either blocks the other writers of its objects for that long, or starves.
func (a *Application) GetUnavoidableWait(name string) (wait time.Duration) {
	isBlocked := false
	for _, kind := range a.Kinds {
		if b := a.getBehavior(kind); b.writeCount > 0 && !b.usesRanges {
			wait, isBlocked = max(wait, kind.ThinkTime), isBlocked || kind.Name == name
		}
	}
	if !isBlocked {
		return 0
	}
	return wait
}
