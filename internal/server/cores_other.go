//go:build !linux

package server

import "time"

// readIdleTime returns 0, because the idle time of the cores is unknown.
func readIdleTime() time.Duration { return 0 }
