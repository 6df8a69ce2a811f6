package sandbox

import (
	"archive/zip"
	"bytes"
	"testing"

	"github.com/tetratelabs/wazero"
)

func TestMachineCodeIsReusedUnlessItIsDamagedOrOutdated(t *testing.T) {
	// compileConstant compiles a module whose function "f" returns value, and calls that.
	compileConstant := func(value byte, machineCode []byte, expectsCompilation bool) []byte {
		t.Helper()
		code := "\x00asm\x01\x00\x00\x00" + "\x01\x05\x01\x60\x00\x01\x7f" + "\x03\x02\x01\x00" + "\x07\x05\x01\x01f\x00\x00" +
			"\x0a\x06\x01\x04\x00\x41" + string(value) + "\x0b"
		m := new(Module)
		defer m.closeRuntime()
		newMachineCode, err := m.compile(t.Context(), []byte(code), machineCode)
		requireNoError(t, err)
		guest, err := m.runtime.InstantiateModule(t.Context(), m.compiled, wazero.NewModuleConfig())
		requireNoError(t, err)
		results, err := guest.ExportedFunction("f").Call(t.Context())
		requireNoError(t, err)
		if results[0] != uint64(value) || (newMachineCode != nil) != expectsCompilation {
			t.Fatalf("got %d and %d bytes of new machine code, expected %d and a compilation: %t",
				results[0], len(newMachineCode), value, expectsCompilation)
		}
		return newMachineCode
	}
	first := compileConstant(1, nil, true)
	compileConstant(1, first, false)
	second := compileConstant(2, first, true)
	compileConstant(2, second, false)
	compileConstant(1, second, true)
	archive, err := zip.NewReader(bytes.NewReader(first), int64(len(first)))
	requireNoError(t, err)
	offset, err := archive.File[len(archive.File)-1].DataOffset()
	requireNoError(t, err)
	first[offset+20] ^= 0xff
	compileConstant(1, first, true)
}
