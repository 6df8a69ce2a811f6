package standby

import (
	"errors"
	"fmt"
	"io"
	"os/exec"
	"strings"
	"testing"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

func TestWaitForASchemaEndsInAnotherCluster(t *testing.T) {
	north, south := startSites(t)
	ctx, moved := newStepContext(t), connectSession(t, south).Engine
	pending, err := connectSession(t, north).Engine.FetchSchemas(ctx)
	requireNoError(t, err)
	pending.ChangeCount++
	_, err = moved.ChangeSchema(ctx, &wire.SchemaRequest{Set: &wire.Schema{Prefix: "other/", Document: "true"}}, "")
	requireNoError(t, err)
	if listed, err := moved.AwaitSchemas(ctx, pending); !errors.Is(err, qgraph.ErrUnavailable) {
		t.Errorf("got %v and %v, expected %v", listed, err, qgraph.ErrUnavailable)
	}
}

func TestImportSurvivesOnlyALosslessPromotion(t *testing.T) {
	for _, kind := range []string{"planned", "unplanned", "unplanned_and_back"} {
		t.Run(kind, func(t *testing.T) {
			north, south, _ := startPair(t)
			isLossless := kind == "planned"
			command := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), "import", "-", "--format=jsonl",
				"--address", north.joinAddresses()+","+south.joinAddresses())
			var output strings.Builder
			command.Stdout, command.Stderr = &output, &output
			input, err := command.StdinPipe()
			requireNoError(t, err)
			requireNoError(t, command.Start())
			// This exceeds the pipe's buffer, so the write returns after the command has connected.
			_, err = fmt.Fprintf(input, `{"key": "first", "value": "%s"}`+"\n", strings.Repeat("x", 512<<10))
			requireNoError(t, err)
			if isLossless {
				south.expectSuccess("cluster", "promote")
			} else {
				north.forEachServer(north.Kill)
				south.expectSuccess("cluster", "promote", "--accept-loss")
			}
			if kind == "unplanned_and_back" {
				north.forEachServer(north.Restart)
				north.waitUntilFenced()
				south.forEachServer(south.Kill)
				waitUntil(t, func() error { _, err := north.runCommand("cluster", "promote", "--accept-loss"); return err })
			}
			_, err = io.WriteString(input, `{"key": "last", "value": 1}`+"\n")
			requireNoError(t, errors.Join(err, input.Close()))
			if err := command.Wait(); (err == nil) != isLossless || !isLossless && !strings.Contains(output.String(), "may lack earlier commits") {
				t.Errorf("the import has ended with %v and %q", err, &output)
			}
		})
	}
}
