package qgraph

import "time"

// Index declares an index on the objects whose keys start with Prefix. Every writer maintains it, in the transaction
// that changes the object.
type Index struct {
	// Name has 1 to 64 letters, digits and the characters . _ -
	Name string
	// Prefix selects the objects. Empty means all.
	Prefix string
	// Fields has 1 to 4 values by which the objects are ordered. "a.b" is a member of the object's JSON value, and
	// "a.b:time" one that has a time with a zone, or a date. "a.b:utctime" also takes a time without a zone, as UTC.
	// "label:ref" is the key of each reference with that label, and "*:ref" that of each reference. A missing value is null.
	// "a.b:nocase" ignores the case of strings. "a[]" and "a[].b" give an object an entry for each element of the array a.
	Fields []string
	// Where restricts the index to the objects that meet all its conditions, such as `status = open` or `truck:ref = null`.
	// Each is one comparison with a JSON value or a single word, so a string with a space needs double quotes.
	Where []string
	// Unique refuses a transaction that would give two objects the same values, unless one of those is null.
	Unique bool
	// Partitions is the number of parts, from 2 to 256, in which the index is spread over shards. Zero means 16.
	Partitions uint32
	// PartitionBy, instead of Partitions, names the first field. The entries with one value of it, such as one depot, are then
	// on one shard, to which automatic placement brings their objects. A query without that value asks every shard.
	PartitionBy string
	// ExpireAfter, unless it is nil, makes the servers delete each object of the index this long after the time in its
	// first field, which has the form "a.b:time". It is rounded up to seconds.
	ExpireAfter *time.Duration
}

// IndexState is the stage of an index's life.
type IndexState string

// The states of an index. Only a ready one can be read.
const (
	IndexBuilding IndexState = "building"
	IndexReady    IndexState = "ready"
	IndexDropping IndexState = "dropping"
	IndexFailed   IndexState = "failed"
)

// IndexStatus describes a declared index.
type IndexStatus struct {
	Index
	State IndexState
	// Progress is the finished part of the build, from 0 to 1, and ObjectCount the objects that it has read.
	Progress    float64
	ObjectCount uint64
	// Error is the cause of IndexFailed.
	Error string
	// ExpiryPaused is set if the index deletes nothing despite ExpireAfter, as after a restore.
	ExpiryPaused bool
	// Warning, unless it is empty, says what an operator must do about the index, and why.
	Warning string
}
