package index

import (
	"errors"
	"regexp"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// NewEntryFailure refuses a write of key because of err, which is from DeriveChanges or ListEntryKeys.
func NewEntryFailure(key string, err error) *wire.Failure {
	code := wire.Code_CODE_TOO_LARGE
	if errors.Is(err, ErrUnfitValue) {
		code = wire.Code_CODE_INVALID
	}
	return wire.NewObjectFailure(code, key, "%v", err)
}

const goStringPattern = `"(?:[^"\\]|\\.)*"`

// storedValuePattern matches the error of a failed build as 65449ab has stored it. Its groups are the parts around the value.
var storedValuePattern = regexp.MustCompile(`(?s)^([^"]*` + goStringPattern + ` and index ` + goStringPattern + `: field ` + goStringPattern + `) is ` +
	"(?:`[^`]*`|" + goStringPattern + ")(.*)$")

// RemoveStoredValues removes the objects' values from the errors of failed builds, and reports whether there were any.
func (r Registry) RemoveStoredValues() (isChanged bool) {
	for _, record := range r.Records {
		if parts := storedValuePattern.FindStringSubmatch(record.Error); parts != nil {
			record.Error, isChanged = parts[1]+parts[2], true
		}
	}
	return isChanged
}
