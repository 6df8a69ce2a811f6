package auth

const maxTableEntries = 8192

// insertBounded adds an entry to a table whose entries may be lost. A full table starts again empty.
func insertBounded[Key comparable, Value any](table *map[Key]Value, key Key, value Value) {
	if *table == nil || len(*table) >= maxTableEntries {
		*table = map[Key]Value{}
	}
	(*table)[key] = value
}
