// Package workcost defines the units in which servers grant capacity and clients spend it: the estimated cost of a
// request, and the bounds of a concurrency limit.
package workcost

import (
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// A cost estimates the CPU time of all servers together. Only the ratios matter much, because the rate at which
// costs are spent is regulated.
const (
	keyCost         = 10 * time.Microsecond // of a request, and of reading one object
	validationCost  = 2 * time.Microsecond
	partCost        = 40 * time.Microsecond // of one shard's vote and decision
	writeCost       = 20 * time.Microsecond
	writtenByteCost = 20 * time.Nanosecond
	copiedItemCost  = time.Microsecond // of an item that is read in the order of storage
	countedItemCost = 200 * time.Nanosecond
	copiedByteCost  = 4 * time.Nanosecond

	// LargeCost is the cost from which a request is background work although it is not marked. It is that of
	// writing 80 objects on as many shards, writing 250 kB, or reading 500 objects.
	LargeCost = 5 * time.Millisecond
	// UpdateReadDivisor divides LargeCost for the read of an update, because its commit will probably be larger.
	UpdateReadDivisor = 5
)

// IsLarge reports whether request, which has the given cost, reaches largeCost.
func IsLarge(request *wire.Request, cost, largeCost time.Duration) bool {
	if cost < largeCost {
		return cost >= largeCost/UpdateReadDivisor && request.GetRead().GetIsForUpdate()
	}
	isBatchOfCalls := func(part *wire.Part) bool { return len(part.Calls) > 1 } // which are small transactions
	return !slices.ContainsFunc(request.GetCommit().GetParts(), isBatchOfCalls)
}

// EstimateRequestCost returns the part of a request's cost that is known before it runs.
func EstimateRequestCost(request *wire.Request) time.Duration {
	return keyCost*time.Duration(1+len(request.GetRead().GetKeys())) + EstimateCommitCost(request.GetCommit())
}

// EstimateCommitCost returns the cost of commit, which may be nil.
func EstimateCommitCost(commit *wire.Commit) time.Duration {
	cost := time.Duration(len(commit.GetGroupChanges())) * (keyCost + partCost + 2*writeCost)
	for _, part := range commit.GetParts() {
		cost += partCost + validationCost*time.Duration(len(part.Reads)) + writeCost*time.Duration(len(part.Adds))
		for _, write := range part.Writes {
			cost += writeCost + writtenByteCost*time.Duration(len(write.Content))
		}
	}
	return cost
}

// EstimateResponseCost returns the cost of reading the items of response, or of the runs of its function.
func EstimateResponseCost(response *wire.Response) time.Duration {
	cost := time.Duration(response.Call.GetRunCount()) * (partCost + 4*writeCost)
	if result := response.Query; result != nil {
		cost += keyCost*time.Duration(len(result.Parts)) + copiedItemCost*time.Duration(len(result.Keys)) + countedItemCost*time.Duration(result.Count)
	}
	for _, item := range response.Items {
		cost += keyCost + copiedByteCost*time.Duration(len(item.Content))
	}
	return cost
}

// EstimateCopyCost returns the cost of reading consecutive items from storage, and sending or hashing them.
func EstimateCopyCost(itemCount, byteCount int) time.Duration {
	return keyCost + copiedItemCost*time.Duration(itemCount) + copiedByteCost*time.Duration(byteCount)
}
