package keyspace

import "strings"

// The system objects of a standby.
const (
	StandbyPrefix      = SystemPrefix + "standby/"
	StandbyProgressKey = StandbyPrefix + "progress"
)

// IndexRegistryKey is the key of the object that has the definitions of the indexes.
const IndexRegistryKey = SystemPrefix + "indexes"

// IdempotencyPrefix starts the key of every idempotency record.
const IdempotencyPrefix = SystemPrefix + "idempotency/"

// IsReplicatedKey reports whether a standby gets the changes of key: that of an application's object, an idempotency
// record, an entity of the metadata, a function's module, or the definitions of the indexes or consumers.
func IsReplicatedKey(key string) bool {
	return !strings.HasPrefix(key, SystemPrefix) || strings.HasPrefix(key, IdempotencyPrefix) || strings.HasPrefix(key, MetadataPrefix) ||
		strings.HasPrefix(key, ModulePrefix) || key == IndexRegistryKey || key == ConsumerDefinitionsKey
}
