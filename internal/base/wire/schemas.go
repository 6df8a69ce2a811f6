package wire

import (
	"strings"

	"google.golang.org/protobuf/encoding/protowire"
)

// IsChange reports whether r, which may be nil, sets or drops a schema.
func (r *SchemaRequest) IsChange() bool { return r != nil && (r.Set != nil || r.Drop != nil) }

// FormatName returns the name of s that users see.
func (s SchemaState) FormatName() string {
	return strings.ToLower(strings.TrimPrefix(s.String(), "SCHEMA_STATE_"))
}

// NewSchemaViolation refuses a write that does not fit the schema of prefix. The message quotes whatever depends on
// the value, so that the refusal of a call can hide it.
func NewSchemaViolation(prefix string, violation *SchemaViolation) *Failure {
	return NewObjectFailure(Code_CODE_INVALID, violation.Key, "object %q violates the schema of %q at %q: %q",
		violation.Key, prefix, violation.Path, violation.Message)
}

// FindStatus returns nil unless r lists a schema with prefix.
func (r *SchemaResponse) FindStatus(prefix string) *SchemaStatus {
	for _, status := range r.GetSchemas() {
		if status.Schema.Prefix == prefix {
			return status
		}
	}
	return nil
}

// FindValue returns the value in an encoded Content. It shares the memory of content.
func FindValue(content []byte) (value string) {
	const valueField = 1
	VisitFields(content, func(number protowire.Number, data []byte) {
		if number == valueField {
			value = ViewString(data)
		}
	})
	return value
}
