package instrument

import (
	"regexp"
	"slices"
	"strings"
)

// entropyFunctions has the functions through which Go code reads the wall clock or gets random values, with the
// name under which programmers know each. The runtime uses none of them for its own needs.
var entropyFunctions = []struct{ name, source string }{
	{"time.Now", "time.Now"},
	{"syscall.clock_time_get", "syscall.Gettimeofday"},
	{"syscall.random_get", "crypto/rand"},
	{"math/rand.(*runtimeSource).Int63", "math/rand"},
	{"math/rand.(*runtimeSource).Uint64", "math/rand"},
	{"math/rand/v2.runtimeSource.Uint64", "math/rand/v2"},
	{"math/rand/v2.(*runtimeSource).Uint64", "math/rand/v2"},
}

// loggingFunctions read the clock only for the timestamp of a line that the sandbox discards.
var loggingFunctions = []string{
	"log.(*Logger).output", "log/slog.(*Logger).log", "log/slog.(*Logger).logAttrs", "log/slog.(*handlerWriter).Write",
}

// initializerPattern matches the function that initializes a package's variables, its init functions, and the
// export that runs main. Its group is the import path.
var initializerPattern = regexp.MustCompile(`^((?:.*/)?[^./]+)\.(?:init|init\.\d+|qgraphRunMain)$`)

// sourceShift splits Module.EntropyGlobal into a 1-based index of entropyFunctions and the index of an initializer.
const sourceShift = 24

// assembleEntryHook returns the code that precedes the function with functionIndex in the code section. An initializer
// stores its index in initializerGlobal, and an entropy function copies that to entropyGlobal.
func (m *moduleRewriter) assembleEntryHook(functionIndex int) []byte {
	name := m.functionNames[functionIndex]
	if (strings.Contains(name, ".init") || strings.HasPrefix(name, "main.")) && initializerPattern.MatchString(name) {
		return assemble(constant(functionIndex), opGlobalSet, m.initializerGlobal)
	}
	for i, entropyFunction := range entropyFunctions {
		if entropyFunction.name != name {
			continue
		}
		// A call starts at block 0, with the stack pointer at its return address.
		condition := assemble(opLocalGet, blockLocal, opI32Eqz)
		for _, loggingFunction := range loggingFunctions {
			const alignment, upperPartOffset = 0, 2
			condition = assemble(condition, opGlobalGet, stackPointerGlobal, opI32Load, alignment, upperPartOffset,
				constant(firstFunctionAddress+slices.Index(m.functionNames, loggingFunction)), opI32Ne, opI32And)
		}
		return assemble(condition, opIf, typeEmpty,
			opGlobalGet, m.initializerGlobal, constant((i+1)<<sourceShift), opI32Add, opGlobalSet, m.entropyGlobal, opEnd)
	}
	return nil
}

// DecodeEntropyUse takes the value of EntropyGlobal during initialization. It returns the latest source of the time or
// of randomness that was used, and the package that was being initialized then. source is "" if none was used.
func (m *Module) DecodeEntropyUse(value uint64) (source, importPath string) {
	if value == 0 {
		return "", ""
	}
	if match := initializerPattern.FindStringSubmatch(m.functionNames[value%(1<<sourceShift)]); match != nil {
		importPath = strings.ReplaceAll(match[1], "%2e", ".")
	}
	return entropyFunctions[value>>sourceShift-1].source, importPath
}
