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

func (p *Principal) checkCall(name string) *wire.Failure {
	if len(p.Read)+len(p.Write) == 0 && !p.hasCallRight(name) {
		return p.deny("call function %q: that needs a call right for it, or rights to keys", name)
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
