package wire

import "strings"

// NewObjectFailure is NewFailure for a message that describes no object but that of key. A function's caller
// gets the message if it may read key.
func NewObjectFailure(code Code, key, format string, arguments ...any) *Failure {
	failure := NewFailure(code, format, arguments...)
	failure.Key = strings.Clone(key)
	return failure
}
