package keyspace

// ModulePrefix starts the keys of the objects that hold the modules of deployed functions. They have the tag of
// MetadataPrefix, so a deployment is a transaction on one shard.
const ModulePrefix = SystemPrefix + "modules/{metadata}/"
