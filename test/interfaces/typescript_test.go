package interfaces

import (
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"testing"
)

// startNodeScript is startScript for a script that needs the client's dependencies and its build output.
func startNodeScript(t *testing.T, path, url string) (exchange func(t *testing.T, request, response any)) {
	command := exec.Command("node", "--import", "tsx", path, url)
	command.Dir = "../../clients/typescript"
	return startScript(t, command)
}

// startScript runs a command that answers each JSON line with another.
func startScript(t *testing.T, command *exec.Cmd) (exchange func(t *testing.T, request, response any)) {
	command.Stderr = os.Stderr
	input, err := command.StdinPipe()
	requireNoError(t, err)
	lines, err := command.StdoutPipe()
	requireNoError(t, err)
	requireNoError(t, command.Start())
	t.Cleanup(func() { requireNoError(t, errors.Join(input.Close(), command.Wait())) })
	encoder, decoder := json.NewEncoder(input), json.NewDecoder(lines)
	return func(t *testing.T, request, response any) {
		requireNoError(t, encoder.Encode(request))
		requireNoError(t, decoder.Decode(response))
	}
}

func startTypeScriptInterpreter(t *testing.T, url string) interpreter {
	exchange := startNodeScript(t, "test/interpreter.ts", url)
	runConcurrently := func(t *testing.T, programs []transaction) (results []result) {
		exchange(t, programs, &results)
		return results
	}
	run := func(t *testing.T, program transaction) result { return runConcurrently(t, []transaction{program})[0] }
	return interpreter{name: "typescript", isLibrary: true, run: run, runConcurrently: runConcurrently}
}
