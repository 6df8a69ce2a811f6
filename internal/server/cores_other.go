//go:build !linux

package server

import "time"

// readCoreUsage returns 0, because the busy time of the cores is unknown.
func readCoreUsage() time.Duration { return 0 }
