package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
)

const defaultBasePort = 7400

func newDevCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "dev",
		Short: "Run a local cluster, one process per server",
		Long: `Run a local cluster on loopback without TLS, one process per server, until SIGINT or SIGTERM.
Prints a line that starts with "ready" once every shard serves. A server that dies is not restarted;
DIR/cluster.json lists each server's pid and command, and DIR/s1.log is the log of server s1.`,
		Args: cobra.NoArgs,
	}
	getConfig := addSecurableClusterFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		config, err := getConfig()
		if err != nil {
			return err
		}
		ctx := command.Context()
		local, err := startCluster(command, config)
		if ctx.Err() != nil && err != nil {
			return errors.New("interrupted before the cluster was ready")
		} else if err != nil {
			return err
		}
		index, err := local.FindMember(ctx)
		if err != nil {
			return errors.Join(err, local.Stop())
		}
		servers := local.GetServers()
		_, err = fmt.Fprintf(command.OutOrStdout(), "ready: %d servers, address %s, status page %s/, data in %s\n",
			len(servers), servers[index].Address, local.GetURL(index), local.GetDirectory())
		if issuer := local.GetIssuer(); config.TLS {
			command.PrintErrf("for client commands: export QGRAPH_TLS_CA=%s QGRAPH_TLS_CERT=%s\n", issuer.GetTrustPath(), issuer.GetClientPath(devcluster.AdminName))
		}
		if err == nil {
			<-ctx.Done()
		}
		return errors.Join(err, local.Stop())
	}
	return command
}

// startCluster starts a local cluster. It fails if --data-dir has a cluster of another shape than the flags ask for.
func startCluster(command *cobra.Command, config devcluster.Config) (*devcluster.Cluster, error) {
	local, err := devcluster.Start(command.Context(), config)
	if err != nil || config.Directory == "" {
		return local, err
	}
	report, err := local.GetCaller().Collect(command.Context(), local.GetAddresses()...)
	if err == nil {
		err = checkShapeFlags(command.Flags(), report)
	}
	if err != nil {
		return nil, errors.Join(err, local.Stop())
	}
	return local, nil
}

// addSecurableClusterFlags is addLocalClusterFlags with --tls.
func addSecurableClusterFlags(command *cobra.Command) (getConfig func() (devcluster.Config, error)) {
	getPlainConfig := addLocalClusterFlags(command)
	hasTLS := command.Flags().Bool("tls", false, "give the local cluster mutual TLS, with an authority and an administrator's certificate in DIR/certs")
	return func() (devcluster.Config, error) {
		config, err := getPlainConfig()
		config.TLS = *hasTLS
		return config, err
	}
}

// addLocalClusterFlags defines the flags of `qgraph dev`. Call getConfig after they are parsed.
func addLocalClusterFlags(command *cobra.Command) (getConfig func() (devcluster.Config, error)) {
	var config devcluster.Config
	flags := command.Flags()
	flags.IntVar(&config.ServerCount, "servers", devcluster.DefaultServerCount, "number of servers")
	flags.StringVar(&config.Directory, "data-dir", "", "directory `DIR` of the cluster, reused if it exists (default: a temporary one, deleted at exit)")
	flags.IntVar(&config.BasePort, "base-port", defaultBasePort, "first port; each server takes two (0: any free ports)")
	addShapeFlags(command, &config.ShardCount, &config.FaultTolerance)
	flags.DurationVar(&config.Conditions.Latency, "latency", 0, "one-way delay of every message, such as 0.5ms")
	flags.DurationVar(&config.Conditions.Jitter, "jitter", 0, "random extra delay of up to this much")
	flags.Float64Var(&config.Conditions.Loss, "loss", 0, "fraction of packets that are lost and retransmitted, such as 0.01")
	flags.Var((*byteSize)(&config.MemoryBytes), "server-memory", "memory per server (default: a share of half the machine, at most 4GiB)")
	flags.IntVar(&config.CPUCount, "server-cpus", 0, "threads that run at once per server (default: a share of the cores, at least 2)")
	flags.BoolVar(&config.EnableFaults, "enable-fault-injection", false, "let HTTP requests to /debug/faults cut and delay each server's connections")
	flags.StringArrayVar(&config.ServerArguments, "server-flag", nil, "pass `FLAG` to every server, such as --server-flag=--enable-profiling; may be repeated")
	return func() (devcluster.Config, error) {
		config := config // the flags keep their values
		if config.ServerCount < 1 || config.ShardCount < 1 || config.FaultTolerance < 0 {
			return config, fmt.Errorf("--servers (%d) and --shards (%d) must be positive, and --fault-tolerance (%d) not negative",
				config.ServerCount, config.ShardCount, config.FaultTolerance)
		}
		if config.FaultTolerance == 0 {
			config.FaultTolerance = devcluster.NoFaultTolerance
		}
		config.HandleExit = func(server devcluster.Server, err error) { command.PrintErrf("%v; see %s\n", err, server.GetLogPath()) }
		if config.Directory == "" {
			return config, nil
		}
		existing, err := devcluster.ReadManifest(config.Directory)
		if len(existing) > 0 && !flags.Changed("servers") {
			config.ServerCount = 0
		}
		if len(existing) > 0 && !flags.Changed("base-port") {
			config.BasePort = 0
		}
		return config, err
	}
}
