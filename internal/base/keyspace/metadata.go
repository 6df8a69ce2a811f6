package keyspace

// The cluster's metadata has one {tag}, so it is on one shard, and its keys do not depend on the shard count.
const (
	// MetadataPrefix starts the key of each entity of wire.Metadata.
	MetadataPrefix = SystemPrefix + "metadata/{metadata}/"
	// MetadataVersionKey is the key of the object that every change of an entity rewrites.
	MetadataVersionKey = SystemPrefix + "metadata/{metadata}version"
)
