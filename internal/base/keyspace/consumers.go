package keyspace

// ConsumerDefinitionsKey is an empty object on the shard of ConsumerTableKey. The change log omits a commit that writes only
// the table, because most just move a cursor. One that adds, removes or resets a consumer writes this key too, so that
// a continuous backup gets the table.
const ConsumerDefinitionsKey = SystemPrefix + "{" + ConsumerTableKey + "}definitions"
