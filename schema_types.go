package qgraph

// SchemaOptions applies to SetSchema and DropSchema.
type SchemaOptions struct {
	// ExpectedVersion, unless it is empty, is a SchemaList.Version. The change fails with ErrOutdatedVersion if
	// another request about its prefix has followed that list.
	ExpectedVersion string
}

// SchemaList is the result of ListSchemas.
type SchemaList struct {
	// Schemas is in the order of the prefixes.
	Schemas []SchemaStatus
	// Version is the SchemaOptions.ExpectedVersion of a change that depends on this list.
	Version string
}

// SchemaState tells whether a schema is enforced, and whether the objects that precede it fit.
type SchemaState string

// A schema is enforced in every state but SchemaPending.
const (
	SchemaPending  SchemaState = "pending"
	SchemaChecking SchemaState = "checking"
	SchemaValid    SchemaState = "valid"
	SchemaInvalid  SchemaState = "invalid"
)

// SchemaStatus is a schema, and the result so far of the check of the existing objects.
type SchemaStatus struct {
	Prefix string
	// Document is the JSON Schema, without insignificant spaces.
	Document string
	State    SchemaState
	// Progress is that of the check, from 0 to 1.
	Progress float64
	// ObjectCount objects have been checked, of which ViolationCount were invalid.
	ObjectCount, ViolationCount uint64
	// Violations has up to 100 of those.
	Violations []SchemaViolation
}

// SchemaViolation is one reason why a stored value does not fit its schema.
type SchemaViolation struct {
	Key string
	// Path is a JSON Pointer, which is empty for the whole value.
	Path    string
	Message string
}
