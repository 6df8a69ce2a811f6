package wire

import "github.com/dalmoor-freight/qgraph/internal/base/keyspace"

// The limits of RefreshOptions.
const (
	MaxFollowedLabels = 16
	MaxLimitedScans   = 256
)

// The limits of LimitLabels.
const (
	maxPrefetchLabels     = 64
	maxPrefetchLabelBytes = 256
)

// LimitLabels bounds, in place, the labels of the references that a server follows for a client. A front end sends
// them to every shard of a request, and a leader compares each with every reference. The server then prefetches
// fewer objects, and the client reads the others itself. The result is empty only if labels is.
func LimitLabels(labels []string) []string {
	labels = labels[:min(len(labels), maxPrefetchLabels)]
	for index, label := range labels {
		if len(label) > maxPrefetchLabelBytes {
			labels[index] = "\xff" // is not UTF-8, so it matches no reference
		}
	}
	return labels
}

// checkRefresh accepts nil.
func (c *checker) checkRefresh(options *RefreshOptions) {
	c.checkLimit("count of followed labels", len(options.GetFollowedLabels()), MaxFollowedLabels)
	c.checkLimit("count of limited scans", len(options.GetLimitedScans()), MaxLimitedScans)
	c.checkLimit("count of refreshed queries", len(options.GetQueries()), MaxRefreshedQueries)
	for _, query := range options.GetQueries() {
		c.checkQuery(query)
	}
	followedCount := 0
	for _, level := range options.GetFollowedKeys() {
		followedCount += len(level.Keys) + len(level.Labels)
	}
	c.checkLimit("count of followed keys and their labels", followedCount, keyspace.MaxReadObjects)
	for _, scan := range options.GetLimitedScans() {
		c.require(scan.Shard < c.shardCount, "limited scan names a shard that does not exist")
		c.checkRange(scan.Start, scan.ScannedEnd)
		c.checkRange(scan.ScannedEnd, scan.End)
	}
}

// toRead returns the read of the traversal's roots.
func (r *TraverseRequest) toRead() *ReadRequest {
	return &ReadRequest{Keys: r.Keys, Locations: r.Locations}
}
