package main

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"runtime"
	"strconv"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/net/auth"
	"github.com/dalmoor-freight/qgraph/internal/server"
	"github.com/dalmoor-freight/qgraph/internal/server/controller"
)

// serverSettings holds the flags of `qgraph server`.
type serverSettings struct {
	config    server.Config
	tlsFiles  auth.Files
	oidc      auth.OIDCConfig
	cpuCount  int
	logLevel  slog.Level
	logFormat string

	enablesDemoFunction bool
}

func newServerCommand() *cobra.Command {
	var settings serverSettings
	command := &cobra.Command{
		Use:   "server",
		Short: "Run one server",
		Long: `Run one server until SIGINT or SIGTERM. A new server waits for "qgraph init", unless it has --join.
SIGHUP reloads the TLS files.

Each setting comes from its flag, or else its environment variable (--data-dir is QGRAPH_DATA_DIR),
or else the YAML file given by --config, whose keys are the flag names ("data-dir: /var/lib/qgraph").`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			settings.config.ReloadSignals = captureServerSignals()
			config, err := settings.buildConfig(command.ErrOrStderr())
			if err != nil {
				return err
			}
			fitMemoryLimit(&config, command.Flags().Changed("memory"))
			if settings.cpuCount > 0 {
				runtime.GOMAXPROCS(settings.cpuCount)
			}
			if settings.enablesDemoFunction {
				config.FindLinkedFunction = findDemoFunction
			}
			if !config.EnableProfiling {
				runtime.MemProfileRate = 0 // sampling allocations costs about 1% of the CPU time
			}
			server.ConfigureRuntime(config.MemoryBytes)
			config.Services = append(config.Services, server.PaceGarbageCollector)
			return server.Run(command.Context(), config)
		},
	}
	settings.addFlags(command.Flags())
	markSettings(command.Flags())
	allowOverrides(command.Flags())
	return command
}

// fitMemoryLimit lowers the default of --memory on a small machine or in a small container, and warns of a
// setting that does not fit.
func fitMemoryLimit(config *server.Config, isSet bool) {
	const minDefaultBytes = 128 << 20
	switch availableBytes, err := devcluster.GetMachineMemoryBytes(); {
	case err != nil:
	case !isSet:
		config.MemoryBytes = min(config.MemoryBytes, max(availableBytes/4*3, minDefaultBytes))
	case config.MemoryBytes > availableBytes:
		config.Logger.Warn("--memory exceeds the limit of the machine or container, which may kill the server",
			"memory_bytes", config.MemoryBytes, "limit_bytes", availableBytes)
	}
}

// captureServerSignals returns a channel of SIGHUP. By default it
// ends the process, in a way that systemd takes for a clean exit.
func captureServerSignals() <-chan os.Signal {
	reloadSignals := make(chan os.Signal, 1)
	signal.Notify(reloadSignals, syscall.SIGHUP)
	return reloadSignals
}

func (s *serverSettings) addFlags(flags *pflag.FlagSet) {
	config := &s.config
	config.MemoryBytes = server.DefaultMemoryBytes
	flags.String(configFlag, "", "YAML `FILE` of settings")
	flags.StringVar(&config.Name, "name", "", "the server's `ID` in the cluster (default: the host name)")
	flags.StringVar(&config.DataDirectory, "data-dir", "", "`DIR` for the log and the objects (required)")
	flags.StringVar(&config.ListenAddress, "listen", defaultAddress, "`HOST:PORT` for clients and other servers")
	flags.StringVar(&config.AdvertisedAddress, "advertise", "", "`HOST:PORT` at which others reach this server (default: --listen)")
	flags.StringVar(&config.HTTPAddress, "http-listen", "127.0.0.1:7401", "`HOST:PORT` for /healthz, /metrics, the status page and the public API; empty disables them")
	flags.StringVar(&s.tlsFiles.CA, "tls-ca", "", "`FILE` with the cluster's certificate authority; enables TLS and credentials")
	flags.StringVar(&s.tlsFiles.Certificate, "tls-cert", "", "`FILE` with this server's certificate and key")
	flags.StringVar(&s.tlsFiles.HTTPCertificate, "http-tls-cert", "", "`FILE` with another certificate and key for the HTTP port, such as one that browsers trust")
	flags.StringVar(&s.oidc.Issuer, "oidc-issuer", "", "`URL` of an OpenID Connect provider whose tokens are accepted, with the rights of their groups' roles")
	flags.StringVar(&s.oidc.Audience, "oidc-audience", "", "`TEXT` that the aud claim of the provider's tokens must have")
	flags.StringVar(&s.oidc.NameClaim, "oidc-name-claim", "sub", "`CLAIM` that names the user")
	flags.StringVar(&s.oidc.GroupsClaim, "oidc-groups-claim", "groups", "`CLAIM` that lists the user's groups; OUTER.INNER is a nested one")
	flags.BoolVar(&config.DisablesPlacement, "no-automatic-placement", false, "move no objects to those with which they are used")
	flags.BoolVar(&config.BusyPoll, "busy-poll", false, "use an idle core to shorten transactions that a client runs one after the other")
	flags.BoolVar(&config.Insecure, "insecure", false, "allow listening beyond loopback without TLS; whoever reaches a port has all rights")
	flags.StringSliceVar(&config.AllowedOrigins, "allow-origin", nil, "`ORIGIN` of a web page that may use the HTTP port, such as https://board.example.com")
	flags.StringSliceVar(&config.HTTPHostNames, "allow-host", nil, "without TLS: a further DNS `NAME` by which the HTTP port is reached")
	flags.StringVar(&config.Zone, "zone", "", "failure domain, such as a rack; replica sets are spread over zones")
	flags.StringSliceVar(&config.JoinAddresses, "join", nil, "`HOST:PORT` of one or more servers of the cluster to join; a member uses them to find servers whose addresses have changed")
	flags.DurationVar(&config.ReplaceAfter, "replace-after", controller.DefaultReplaceAfter, "how long a server may be down before its replicas are rebuilt on others")
	flags.Var((*byteSize)(&config.MemoryBytes), "memory", "limit of resident memory, which also sizes the caches; a server needs about 128MiB; the default is lowered to 3/4 of a smaller machine or container")
	flags.IntVar(&s.cpuCount, "cpus", 0, "threads that run at once (default: all available cores)")
	flags.DurationVar(&config.ErasureInterval, "erasure-interval", 0, "longest time between two rewrites of the data files, which erase deleted values (default 24h)")
	flags.DurationVar(&config.CheckpointInterval, "checkpoint-interval", 0, "longest time between checkpoints; shorter restarts faster and writes more (default 1m)")
	flags.IntVar(&config.MaxConnections, "max-connections", server.DefaultMaxConnections, "limit on client connections")
	flags.TextVar(&s.logLevel, "log-level", slog.LevelInfo, "`LEVEL`: debug, info, warn or error")
	flags.StringVar(&s.logFormat, "log-format", "text", "text or json")
	flags.BoolVar(&s.enablesDemoFunction, "enable-demo-function", false, "serve the function of the demo's dispatch board")
	flags.BoolVar(&config.EnableProfiling, "enable-profiling", false, "serve /debug/pprof/")
	flags.DurationVar(&config.Conditions.Latency, "inject-latency", 0, "for tests: one-way delay of every message")
	flags.DurationVar(&config.Conditions.Jitter, "inject-jitter", 0, "for tests: random extra delay of up to this much")
	flags.Float64Var(&config.Conditions.Loss, "inject-loss", 0, "for tests: fraction of packets that are lost and retransmitted")
	flags.BoolVar(&config.EnableFaults, "enable-fault-injection", false, "for tests: let HTTP requests to /debug/faults cut and delay this server's connections")
}

func (s *serverSettings) buildConfig(logOutput io.Writer) (config server.Config, err error) {
	config = s.config
	config.Release = getVersion()
	if config.DataDirectory == "" {
		return config, errors.New("--data-dir is required")
	}
	if s.cpuCount < 0 {
		return config, fmt.Errorf("--cpus is %d, expected a positive number", s.cpuCount)
	}
	if address := config.AdvertisedAddress; address != "" {
		host, portText, _ := net.SplitHostPort(address) // both are empty after an error
		if port, err := strconv.ParseUint(portText, 10, 16); err != nil || port == 0 || host == "" {
			return config, fmt.Errorf("--advertise is %q, expected HOST:PORT with a port from 1 to 65535", address)
		}
	}
	if config.Authenticator, err = auth.NewAuthenticator(s.tlsFiles); err != nil {
		return config, err
	}
	if s.oidc.Issuer != "" || s.oidc.Audience != "" {
		if err := config.Authenticator.EnableOIDC(s.oidc); err != nil {
			return config, err
		}
	}
	if config.Name == "" {
		if config.Name, err = os.Hostname(); err != nil {
			return config, fmt.Errorf("--name is not set, and the host name is unknown: %w", err)
		}
	}
	switch options := (&slog.HandlerOptions{Level: s.logLevel}); s.logFormat {
	case "text":
		config.Logger = slog.New(slog.NewTextHandler(logOutput, options))
	case "json":
		config.Logger = slog.New(slog.NewJSONHandler(logOutput, options))
	default:
		return config, fmt.Errorf("--log-format is %q, expected text or json", s.logFormat)
	}
	return config, nil
}
