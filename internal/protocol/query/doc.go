// Package query evaluates ranges of indexes and of keys. A range has one contiguous part on each of some shards.
// An Evaluator scans those partitions, merges their entries, and keeps its result up to date with reported changes.
//
// A query's range has one contiguous part on each of some shards: an index's partitions, a tag's shard, or every
// directory. The front end scans them in parallel, each for its expected share of the page plus three standard
// deviations, merges the entries, and reads the objects (protocol/query, protocol/frontend/queries.go). The parts, cut
// at the page's last entry, join the read set as scanned ranges (S7). A directory's range is changed only by creations,
// deletions and moves. The request carries the run's writes, with those of earlier members of its batch, and their
// entries replace the stored ones (H10).
//
// A query that begins a view is validated before its response. A refresh (V1) applies the changed entries to each query
// of the set, scans further if a page has become short, and adds the objects that have joined it
// (protocol/view/queries.go). Leaders count and sum in pages of 4,096 entries, and a change repeats only its page. A
// sum reads the numbers from the entries' keys, and adds them as exact decimals (base/totals).
package query
