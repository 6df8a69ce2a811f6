package funcabi

import (
	"cmp"
	"errors"
	"fmt"
)

// Codes of the errors that qgraph reports for a function. Package function documents them.
const (
	CodeFailed          = "failed"
	CodeUnknownFunction = "unknown_function"
	CodePanic           = "panic"
	CodeTimeLimit       = "time_limit"
	CodeMemoryLimit     = "memory_limit"
	CodeStackOverflow   = "stack_overflow"
	CodeDeadlock        = "deadlock"
	CodeExit            = "exit"
)

// Codes of the sentinel errors of package qgraph.
const (
	CodeNotFound         = "not_found"
	CodeBound            = "bound"
	CodeUniqueViolation  = "unique_violation"
	CodeUnavailable      = "unavailable"
	CodeOverloaded       = "overloaded"
	CodeTooLarge         = "too_large"
	CodeInvalid          = "invalid"
	CodePermissionDenied = "permission_denied"
	CodeReadOnly         = "read_only"
	CodePatchFailed      = "patch_failed"
)

// Error is a failure of a function.
type Error struct {
	Code    string
	Message string
	// Cause is the wrapped error, or nil. Only the sentinel errors of package qgraph reach a remote caller.
	Cause error
}

// Errorf returns an *Error with code, whose message and cause are fmt.Errorf(format, arguments...).
func Errorf(code, format string, arguments ...any) error {
	cause := fmt.Errorf(format, arguments...)
	return &Error{Code: code, Message: cause.Error(), Cause: cause}
}

func (e *Error) Error() string { return e.Message }

func (e *Error) Unwrap() error { return e.Cause }

// Is reports whether target is an *Error with the same Code.
func (e *Error) Is(target error) bool {
	other, isError := target.(*Error)
	return isError && other.Code == e.Code
}

// Sentinel is a sentinel error and its code.
type Sentinel struct {
	Code string
	Err  error
}

// FindSentinelCode returns the code of the first of sentinels that err wraps, or "".
func FindSentinelCode(err error, sentinels []Sentinel) string {
	for _, sentinel := range sentinels {
		if errors.Is(err, sentinel.Err) {
			return sentinel.Code
		}
	}
	return ""
}

// GetCode returns the code of the *Error that err wraps, or else that of a sentinel, or else CodeFailed.
func GetCode(err error, sentinels []Sentinel) string {
	if coded, found := errors.AsType[*Error](err); found && coded.Code != "" {
		return coded.Code
	}
	return cmp.Or(FindSentinelCode(err, sentinels), CodeFailed)
}
