// Package server runs one server process.
package server

import (
	"context"
	"errors"
)

// Server is a running server.
type Server struct{}

// Run runs a server until ctx ends, and then stops it gracefully and returns nil.
func Run(_ context.Context, config Config) error {
	if err := config.applyDefaults().validate(); err != nil {
		return err
	}
	return errors.New("the server is not implemented yet")
}

// ConfigureRuntime sets the garbage collector for a process that runs one server with
// Config.MemoryBytes set to memoryBytes. Call it before Run.
func ConfigureRuntime(memoryBytes int) { _ = memoryBytes }
