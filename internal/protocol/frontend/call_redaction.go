package frontend

import (
	"regexp"
	"strconv"
	"strings"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

var quotedTextPattern = regexp.MustCompile(`"(?:[^"\\]|\\.)*"`)

// hideUnreadableKeys removes the keys that the caller has not sent and may not read from the refusal of request.
// Messages quote every key, and the call's worker passes on only their text.
func hideUnreadableKeys(failure *wire.Failure, request *wire.CallRequest, canRead func(key string) bool) *wire.Failure {
	// hideUnreadableObject has checked a bound's key, and a reused idempotency key is the caller's own.
	if code := failure.Code; request.Caller.GetIsRestricted() || code == wire.Code_CODE_BOUND || code == wire.Code_CODE_IDEMPOTENCY_KEY_REUSED {
		return failure
	}
	if key, err := strconv.Unquote(quotedTextPattern.FindString(failure.Message)); err == nil && canRead(key) &&
		strings.HasPrefix(failure.Message, wire.FormatViolationStart(key)) {
		return failure // it describes only the value of that key
	}
	isVisible := func(key string) bool { return key == request.Key || canRead(key) }
	failure = failure.CloneVT()
	violation := failure.UniqueViolation
	if violation != nil && !isVisible(violation.Key) {
		violation.Key = ""
	}
	failure.Message = quotedTextPattern.ReplaceAllStringFunc(failure.Message, func(quoted string) string {
		if text, err := strconv.Unquote(quoted); err == nil && (isVisible(text) || text == request.Name || text == violation.GetIndex()) {
			return quoted
		}
		return "(hidden)"
	})
	return failure
}
