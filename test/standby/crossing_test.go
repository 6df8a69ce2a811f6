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

// The last switch is planned, and its former primary is the one on which the import has begun.
func TestImportFailsAfterAnAbandonedPromotion(t *testing.T) {
	north, south, _ := startPair(t)
	for _, sites := range [][2]site{{south, north}, {north, south}} { // afterwards each lists the other as its ancestor
		sites[0].expectSuccess("cluster", "promote")
		sites[1].waitUntilCurrent()
	}
	west := north.startStandby()
	connected := connectSession(t, north, south, west)
	losses, err := connected.NewLossDetector(newStepContext(t))
	requireNoError(t, err)
	waitForCluster := func(target site) {
		expectedID := target.fetchClusterID()
		waitUntil(t, func() error {
			connection, err := connected.GetSessionServerConnection(newStepContext(t))
			if err == nil && fmt.Sprintf("%016x", connection.GetClusterID()) != expectedID {
				err = fmt.Errorf("the session uses cluster %016x, expected %s", connection.GetClusterID(), expectedID)
			}
			return err
		})
	}

	north.forEachServer(north.Kill)
	south.expectSuccess("cluster", "promote", "--accept-loss")
	waitForCluster(south)
	south.forEachServer(south.Kill)
	north.forEachServer(north.Restart)
	west.waitUntilCurrent()
	west.expectSuccess("cluster", "promote", "--expire-consumers")
	waitForCluster(west)
	if err := losses.Check(newStepContext(t)); err == nil || !strings.Contains(err.Error(), "may lack earlier commits") {
		t.Errorf("got %v, expected that the cluster may lack earlier commits", err)
	}
}
