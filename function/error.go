package function

import (
	"errors"

	"github.com/dalmoor-freight/qgraph/internal/base/funcabi"
)

// Error is the failure of a function. The call has not committed. Its fields are:
//
//	Code    string // one of the constants below, or the code that was passed to Errorf
//	Message string
//	Cause   error // nil, or the wrapped error; only the sentinel errors of package qgraph reach a remote caller
//
// errors.Is matches two Errors that have the same Code, also across the network.
type Error = funcabi.Error

// The codes that qgraph gives to a function's failure. If a function returns an error that wraps
// qgraph.ErrNotFound or a similar one, the code is "not_found" or similar, and errors.Is works for the caller too.
const (
	// CodeFailed means that the function returned an error without a code.
	CodeFailed = funcabi.CodeFailed
	// CodeUnknownFunction means that no function with the name is deployed.
	CodeUnknownFunction = funcabi.CodeUnknownFunction
	// CodePanic means that the function panicked.
	CodePanic = funcabi.CodePanic
	// CodeTimeLimit means that one run computed or slept for too long.
	CodeTimeLimit = funcabi.CodeTimeLimit
	// CodeMemoryLimit means that one run needed too much memory.
	CodeMemoryLimit = funcabi.CodeMemoryLimit
	// CodeStackOverflow means that the function recursed too deeply.
	CodeStackOverflow = funcabi.CodeStackOverflow
	// CodeDeadlock means that all goroutines of the function were blocked.
	CodeDeadlock = funcabi.CodeDeadlock
	// CodeExit means that the function called os.Exit, for example through log.Fatal.
	CodeExit = funcabi.CodeExit
)

// Errorf returns an *Error with code, which has the syntax of a function's name, and a message as from fmt.Errorf.
func Errorf(code, format string, arguments ...any) error {
	return funcabi.Errorf(code, format, arguments...)
}

// GetCode returns the Code of the *Error that err wraps, or "" if there is none.
func GetCode(err error) string {
	if coded, found := errors.AsType[*Error](err); found {
		return coded.Code
	}
	return ""
}
