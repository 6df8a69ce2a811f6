package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dalmoor-freight/qgraph/internal/client/linked"
	"github.com/dalmoor-freight/qgraph/internal/net/auth"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
	"github.com/dalmoor-freight/qgraph/internal/server/controller"
)

const (
	// DefaultMemoryBytes is the default of Config.MemoryBytes.
	DefaultMemoryBytes = 2 << 30
	// DefaultMaxConnections is the default of Config.MaxConnections.
	DefaultMaxConnections = 8192
	// DefaultFrameTimeout is the default of Config.FrameTimeout.
	DefaultFrameTimeout = 30 * time.Second

	minMemoryBytes = 64 << 20
)

// Config describes one server. Name, ListenAddress and DataDirectory are required.
type Config struct {
	// Name is the server's name in the layout.
	Name string
	// Release names the binary in status reports. It may be empty.
	Release string
	// ListenAddress is the host and port on which clients and other servers connect.
	ListenAddress string
	// AdvertisedAddress is the address that other servers dial. Empty means the listener's address.
	AdvertisedAddress string
	// HTTPAddress is where the health checks, /metrics and Mux are served. Empty means no HTTP listener.
	HTTPAddress string
	// Zone names the server's failure domain. It may be empty.
	Zone string
	// JoinAddresses are servers of a cluster that this server asks to admit it. Empty means that it
	// waits to be initialized, or to be contacted by a cluster that lists it. A member asks them for
	// the addresses of peers that it cannot dial.
	JoinAddresses []string
	// ReplaceAfter is how long another server may be down before this one, while it runs the placement
	// controller, rebuilds its replicas elsewhere. Zero means controller.DefaultReplaceAfter.
	ReplaceAfter time.Duration
	// DataDirectory is created if it is absent.
	DataDirectory string
	// MemoryBytes sizes the caches and queues. Zero means DefaultMemoryBytes. A process that runs one
	// server also calls ConfigureRuntime.
	MemoryBytes int
	// MaxConnections limits client sessions. Zero means DefaultMaxConnections.
	MaxConnections int
	// CheckpointInterval is the longest time between checkpoints, which bounds the log that a restart
	// replays. Zero means a minute.
	CheckpointInterval time.Duration
	// ErasureInterval is the longest time between two erasures of deleted values from the files. Zero means 24 hours.
	ErasureInterval time.Duration
	// FrameTimeout ends a connection on which one frame takes longer to arrive. Idle connections stay
	// open. Zero means DefaultFrameTimeout.
	FrameTimeout time.Duration
	// BusyPoll makes the event loop poll for input instead of sleeping, while the server has work and no thread waits
	// for a core. That saves a sequential client the wake-ups. It is off by default because it uses a whole core,
	// so set it only on a machine that has one to spare (journal/busy-poll-setting.md).
	BusyPoll bool
	// DisablesPlacement keeps this server from moving objects automatically. That saves the sampling of about
	// 1% of transactions and keeps locations fixed, at the cost of all gain (journal/automatic-placement.md).
	DisablesPlacement bool

	// Authenticator secures both ports. Nil means plain TCP, with every right.
	Authenticator *auth.Authenticator
	// ReloadSignals makes Authenticator reload its files at once. It may be nil.
	ReloadSignals <-chan os.Signal
	// Insecure allows a listener beyond loopback without an Authenticator.
	Insecure bool
	// AllowedOrigins lists the origins of other web pages that may use the HTTP port.
	AllowedOrigins []string
	// HTTPHostNames lists further DNS names by which an HTTP port without TLS is reached.
	HTTPHostNames []string

	// Conditions adds delay and loss to every connection. The zero value adds none.
	Conditions transport.Conditions
	// EnableFaults serves transport.FaultsPath, through which anyone can cut this server off.
	EnableFaults bool
	// EnableProfiling serves /debug/pprof/.
	EnableProfiling bool

	// Mux holds further HTTP handlers. Run adds its own to it. Nil means a new one.
	Mux *http.ServeMux
	// FindLinkedFunction, if set, returns the function of this process that serves a name which is not deployed, or nil.
	FindLinkedFunction func(name string) linked.Function
	// Services run from when the server has a cluster until it stops.
	Services []Service
	// HandleListening, unless it is nil, receives the bound ListenAddress once it accepts connections.
	HandleListening func(address string)
	// Logger may be nil, which discards the log.
	Logger *slog.Logger
	// FS holds the data directory. Nil means the operating system's file system.
	FS vfs.FS
}

// Service is a background task of a server. It returns when ctx ends; an earlier error stops the server.
type Service func(ctx context.Context, server *Server) error

func (c Config) applyDefaults() Config {
	c.MemoryBytes = cmp.Or(c.MemoryBytes, DefaultMemoryBytes)
	c.MaxConnections = cmp.Or(c.MaxConnections, DefaultMaxConnections)
	c.FrameTimeout = cmp.Or(c.FrameTimeout, DefaultFrameTimeout)
	c.ReplaceAfter = cmp.Or(c.ReplaceAfter, controller.DefaultReplaceAfter)
	c.Mux = cmp.Or(c.Mux, http.NewServeMux())
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
	c.FS = cmp.Or(c.FS, vfs.Default)
	return c
}

func (c Config) validate() error {
	switch {
	case c.Name == "":
		return errors.New("the server name is empty")
	case c.ListenAddress == "":
		return errors.New("the listen address is empty")
	case c.DataDirectory == "":
		return errors.New("the data directory is empty")
	case c.MemoryBytes < minMemoryBytes:
		return fmt.Errorf("the memory limit is %d bytes, below the minimum of %d MiB", c.MemoryBytes, minMemoryBytes>>20)
	case c.ReplaceAfter < 0:
		return fmt.Errorf("the delay before a replacement is %v, expected a positive duration", c.ReplaceAfter)
	case c.ErasureInterval < 0:
		return fmt.Errorf("the erasure interval is %v, expected a positive duration", c.ErasureInterval)
	case c.CheckpointInterval < 0:
		return fmt.Errorf("the checkpoint interval is %v, expected a positive duration", c.CheckpointInterval)
	case c.MaxConnections < 0:
		return fmt.Errorf("the connection limit is %d, expected a positive number", c.MaxConnections)
	}
	return cmp.Or(c.checkListenAddresses(), auth.OriginPolicy{AllowedOrigins: c.AllowedOrigins}.Validate(c.Authenticator != nil), c.Conditions.Validate())
}

// checkListenAddresses refuses an address beyond loopback without TLS, unless Insecure allows it.
func (c Config) checkListenAddresses() error {
	if c.Authenticator != nil || c.Insecure {
		return nil
	}
	if err := auth.CheckPlaintextAddress(c.ListenAddress); err != nil || c.HTTPAddress == "" {
		return err
	}
	return auth.CheckPlaintextAddress(c.HTTPAddress)
}
