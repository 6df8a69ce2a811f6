package frontend

import (
	"regexp"
	"strconv"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

var quotedTextPattern = regexp.MustCompile(`"(?:[^"\\]|\\.)*"`)

// hideUnreadableKeys removes the keys that the caller has not sent and may not read from the refusal of request.
// Messages quote every key, and the call's worker passes on only their text.
func hideUnreadableKeys(failure *wire.Failure, request *wire.CallRequest, canRead func(key string) bool) *wire.Failure {
	code := failure.Code
	if request.Caller.GetIsRestricted() ||
		code != wire.Code_CODE_NOT_FOUND && code != wire.Code_CODE_TOO_LARGE && code != wire.Code_CODE_UNIQUE_VIOLATION {
		return failure
	}
	isVisible := func(key string) bool { return key == request.Key || canRead(key) }
	failure = failure.CloneVT()
	violation := failure.UniqueViolation
	if violation != nil && !isVisible(violation.Key) {
		violation.Key = ""
	}
	failure.Message = quotedTextPattern.ReplaceAllStringFunc(failure.Message, func(quoted string) string {
		if text, err := strconv.Unquote(quoted); err == nil && (isVisible(text) || text == violation.GetIndex()) {
			return quoted
		}
		return "(hidden)"
	})
	return failure
}
