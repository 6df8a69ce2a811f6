package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/dalmoor-freight/qgraph"
	dispatchboard "github.com/dalmoor-freight/qgraph/examples/dispatch-board"
	boardfleet "github.com/dalmoor-freight/qgraph/examples/dispatch-board/fleet"
	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/client/linked"
	"github.com/dalmoor-freight/qgraph/internal/testing/bench"
	"github.com/dalmoor-freight/qgraph/internal/testing/bench/fleet"
)

// findDemoFunction serves the board's function from the demo's own binary, because a deployment needs the Go toolchain.
func findDemoFunction(name string) linked.Function {
	if name != boardfleet.MoveShipmentName {
		return nil
	}
	return linked.Find(name)
}

func newDemoCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "demo",
		Short: "Run a local cluster with a fleet, live reassignments and a dispatch board",
		Long: `Start a local cluster, load a fleet of 2,500 trucks, and move shipments between them until --duration
has passed or SIGINT arrives. Then check that every shipment is on exactly one truck.
Open the dispatch board meanwhile, and kill any two servers: the board and the reassignments continue.
With --tls, the board signs in by token, and the servers confine each dispatcher to one depot.`,
		Args: cobra.NoArgs,
	}
	options, flags := bench.NewOptions(bench.Reassign), command.Flags()
	options.DataSet.Fleet, _ = fleet.FindPreset("tiny")
	options.DataSet.HasReferences, options.KeyPrefix, options.WarmUp, options.Live = true, "", 0, true
	getConfig := addSecurableClusterFlags(command)
	flags.Float64Var(&options.Rate, "rate", 200, "reassignments per second")
	flags.DurationVar(&options.Duration, "duration", time.Hour, "time to run")
	command.RunE = func(command *cobra.Command, _ []string) error {
		config, err := getConfig()
		if err != nil {
			return err
		}
		listener, err := listenForBoard(&config, flags.Lookup("base-port").Value.String() == "0")
		if err != nil {
			return err
		}
		defer listener.Close()
		config.ServerArguments = append(config.ServerArguments, "--enable-demo-function")
		if err := startLocalCluster(command, config, &options); err != nil {
			return err
		}
		report, err := options.Local.GetStatus(command.Context())
		if err == nil {
			err = setUpBoard(command.Context(), options.Local)
		}
		if err != nil {
			return errors.Join(err, options.Local.Stop())
		}
		board := &http.Server{Handler: dispatchboard.NewHandler(options.Local, report.FaultTolerance), ReadHeaderTimeout: 10 * time.Second}
		go board.Serve(listener) //nolint:errcheck // it retries temporary errors, and returns at Close
		defer board.Close()
		servers := options.Local.GetServers()
		for _, server := range servers {
			command.PrintErrf("  %s  address %s  pid %d\n", server.ID, server.Address, server.PID)
		}
		command.PrintErrf("ready: dispatch board http://%s/  status page %s/\n", listener.Addr(), options.Local.GetURL(0))
		return errors.Join(executeWorkload(command, options, false), options.Local.Stop())
	}
	return command
}

func setUpBoard(ctx context.Context, local *devcluster.Cluster) error {
	administrator, err := qgraph.Connect(ctx, qgraph.Config{Addresses: local.GetAddresses(), TLS: local.GetClientTLS()})
	if err != nil {
		return err
	}
	return errors.Join(dispatchboard.SetUp(ctx, administrator), administrator.Close())
}

// listenForBoard takes the port after the servers' ports, or any if usesFreePorts is set, and makes the servers allow its origin.
func listenForBoard(config *devcluster.Config, usesFreePorts bool) (net.Listener, error) {
	if _, err := config.AdoptExisting(); err != nil {
		return nil, err
	}
	port := 0
	if !usesFreePorts {
		port = config.BasePort + 2*config.ServerCount
	}
	listener, err := net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", port))
	if err != nil {
		return nil, fmt.Errorf("the dispatch board needs a free port; try --base-port 0: %w", err)
	}
	origin := "http://" + listener.Addr().String()
	config.ServerArguments = append(config.ServerArguments, "--allow-origin", origin+","+strings.Replace(origin, "127.0.0.1", "localhost", 1))
	return listener, nil
}
