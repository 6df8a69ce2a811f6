package frontend

import (
	"cmp"
	"fmt"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// redactedMessages has the texts that replace those of a call's refusals.
var redactedMessages = map[wire.Code]string{
	wire.Code_CODE_BOUND:       "an add to a counter leaves its bounds",
	wire.Code_CODE_NOT_FOUND:   "the function changes an object that does not exist",
	wire.Code_CODE_INVALID:     "the function's transaction is invalid, for example because a value does not fit a schema or an index",
	wire.Code_CODE_TOO_LARGE:   "the function or its transaction exceeds a limit",
	wire.Code_CODE_OVERLOADED:  "the server or an object of the call receives more transactions than it completes",
	wire.Code_CODE_UNAVAILABLE: "a server or a shard that the call needs does not answer",
	wire.Code_CODE_IN_DOUBT:    "the outcome of the call is not known yet",
}

// redactCallRefusal returns what the caller may see of the refusal of request. A call right lets a function use objects
// that its caller may not read, and any message may describe them. So a message is replaced, unless failure.Key
// declares the only object that it describes, and that is readable.
func redactCallRefusal(failure *wire.Failure, request *wire.CallRequest, canRead func(key string) bool) *wire.Failure {
	failure = failure.HideExistingKey(canRead)
	if request.Caller.GetIsRestricted() || canRead("") || // only the empty prefix, which has every key, has that one
		failure.Key != "" && canRead(failure.Key) || failure.Code == wire.Code_CODE_IDEMPOTENCY_KEY_REUSED {
		return failure
	}
	if violation := failure.UniqueViolation; violation != nil {
		if violation.Key == request.Key || canRead(violation.Key) {
			return failure
		}
		return wire.NewUniqueViolation(violation.Index, "", violation.ExistingKey)
	}
	redacted := failure.CloneVT()
	redacted.Key, redacted.Counter = "", ""
	redacted.Message = fmt.Sprintf("function %s: %s; the details need the right to read its objects",
		request.Name, cmp.Or(redactedMessages[failure.Code], "the call has not completed"))
	return redacted
}
