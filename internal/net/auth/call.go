package auth

import (
	"slices"
	"strings"

	"github.com/dalmoor-freight/qgraph/internal/base/funcabi"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// CheckCallPattern returns an error unless pattern is valid in Rights.Call.
func CheckCallPattern(pattern string) error {
	if pattern == "*" {
		return nil
	}
	return funcabi.CheckName(strings.TrimSuffix(pattern, "*"))
}

func (p *Principal) hasCallRight(name string) bool {
	return p.Admin || slices.ContainsFunc(p.Call, func(pattern string) bool {
		prefix, isPrefix := strings.CutSuffix(pattern, "*")
		return name == pattern || isPrefix && strings.HasPrefix(name, prefix)
	})
}

func (p *Principal) checkCall(call *wire.CallRequest) *wire.Failure {
	switch {
	case len(p.Write) > 0 || p.hasCallRight(call.Name):
	case len(p.Read) == 0:
		return p.deny("call function %q: that needs a call right for it, or rights to keys", call.Name)
	case call.IdempotencyKey != nil: // the key's record stores the result; the Python client recognizes this message
		return p.deny("call function %q with an idempotency key: that needs a call right for it, or a write right", call.Name)
	}
	return nil
}

// BuildCaller returns the rights with which the function name runs for the principal: all application keys if
// it has the right to call that function, and otherwise its own.
func (p *Principal) BuildCaller(name string) *wire.Caller {
	switch {
	case p == Anonymous:
		return nil
	case p.hasCallRight(name):
		return &wire.Caller{Name: p.Name}
	}
	return &wire.Caller{Name: p.Name, IsRestricted: true, ReadPrefixes: p.Read, WritePrefixes: p.Write}
}

// ConvertCaller returns a principal with the name and the prefixes of a result of BuildCaller.
func ConvertCaller(caller *wire.Caller) *Principal {
	if caller == nil {
		return Anonymous
	}
	return &Principal{Name: caller.Name, Rights: Rights{Read: caller.ReadPrefixes, Write: caller.WritePrefixes}}
}
