package main

import (
	"testing"
	"time"

	"github.com/spf13/cobra"

	"github.com/dalmoor-freight/qgraph/internal/client/changefeed"
)

func TestSelectionRepeatsTheServerClockLag(t *testing.T) {
	pointTime := time.Unix(1_800_000_000, 0)
	for suffix, arguments := range map[string][]string{
		"":                          nil,
		" --server-clock-lag 0s":    {"--server-clock-lag", "0"},
		" --server-clock-lag 1m30s": {"--server-clock-lag", "90s"},
	} {
		command := &cobra.Command{}
		source := addAsOfFlags(command)
		if err := command.ParseFlags(arguments); err != nil {
			t.Fatal(err)
		}
		if actual, expected := source.formatSelection(pointTime), "--as-of "+changefeed.FormatTime(pointTime)+suffix; actual != expected {
			t.Errorf("with %q: got %q, expected %q", arguments, actual, expected)
		}
	}
}
