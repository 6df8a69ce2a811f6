package main

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/dalmoor-freight/qgraph/internal/base/cmdline"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func newPreferZonesCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "prefer-zones [ZONE...]",
		Short: "Move leaders and clients' sessions to the first of these zones",
		Long: "Move leaders and clients' sessions to the first of these zones. Later ones take over in that order if it fails,\n" +
			"so list the nearest zone second. Without a zone, all servers lead again. No data moves.",
	}
}

func (o *clusterOperation) preferZones(ctx context.Context, zones []string) error {
	if _, err := o.sendChange(ctx, &wire.AdminRequest{PreferZones: &wire.ZoneList{Zones: zones}}); err != nil {
		return err
	}
	result := "no zone is preferred"
	if len(zones) > 0 {
		result = "preferred zones: " + strings.Join(zones, ", ")
	}
	_, err := fmt.Fprintf(o.output, "%s; `%s` follows the leaders' move\n", result, cmdline.Format(o.addresses, "cluster", "wait"))
	return err
}
