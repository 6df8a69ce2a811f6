package sandbox

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/admin/functionbuild"
)

func TestInitializationMayNotUseTheClockOrRandomValues(t *testing.T) {
	built, err := functionbuild.Build(t.Context(), "testdata/initialization")
	requireNoError(t, err)
	var machineCode []byte // the selection is data, so all variants share it
	loadVariant := func(initializer string) (*Module, error) {
		const prefix = "selected initializer:"
		code := bytes.Clone(built.Code)
		copy(code[bytes.Index(code, []byte(prefix))+len(prefix):], initializer)
		return NewEngine(0).Load(t.Context(), code, machineCode)
	}

	f := newFixture(t)
	f.module, err = loadVariant("ordinary")
	requireNoError(t, err)
	defer f.module.Release()
	machineCode = f.module.TakeMachineCode()
	drawn := map[string]bool{}
	for range 20 {
		values, err := f.callFunction("draw", "")
		requireNoError(t, err)
		for value := range strings.FieldsSeq(values) {
			if drawn[value] {
				t.Fatalf("a call returned %q, and an earlier one %s too", values, value)
			}
			drawn[value] = true
		}
	}

	for initializer, source := range map[string]string{
		"seed from the clock": "time.Now", "counter from the clock": "time.Now", "clock as a value": "time.Now",
		"seed from a system call": "syscall.Gettimeofday",
		"seed from math/rand":     "math/rand", "word from math/rand": "math/rand", "bytes from math/rand": "math/rand",
		"seed from math/rand/v2": "math/rand/v2", "prefix from crypto/rand": "crypto/rand", "filled UUID pool": "crypto/rand",
	} {
		_, err := loadVariant(initializer)
		refusal, _ := errors.AsType[*InitializationError](err)
		if expected := (InitializationError{source, built.ImportPath}); refusal == nil || *refusal != expected {
			t.Errorf("%s: got %v, expected %v", initializer, err, &expected)
		}
	}
}
