package status

import (
	"fmt"
	"strings"
)

func (s Server) formatVersion() string {
	switch {
	case s.Version == 0:
		return "-"
	case s.Release == "":
		return fmt.Sprint(s.Version)
	}
	return fmt.Sprintf("%d (%s)", s.Version, strings.Trim(s.Release, "()"))
}

// formatClusterVersion also names the servers that an upgrade waits for.
func (r *Report) formatClusterVersion() string {
	highestVersion := r.ClusterVersion
	for _, server := range r.Servers {
		highestVersion = max(highestVersion, server.Version)
	}
	if highestVersion == r.ClusterVersion {
		return fmt.Sprint(r.ClusterVersion)
	}
	var awaited []string
	for _, server := range r.Servers {
		if server.State != ServerForgotten && (server.Version < highestVersion || server.State != ServerReady) {
			awaited = append(awaited, server.ID)
		}
	}
	if obstacle := r.Rebalancing.UpgradeObstacle; len(awaited) == 0 && obstacle != "" {
		return fmt.Sprintf("%d; the last attempt to raise it to %d failed: %s%s", r.ClusterVersion, highestVersion, obstacle, r.formatRaisedDirectories())
	} else if len(awaited) == 0 {
		return fmt.Sprintf("%d, rising to %d%s", r.ClusterVersion, highestVersion, r.formatRaisedDirectories())
	}
	return fmt.Sprintf("%d; it rises to %d once these servers are ready with that version, or forgotten: %s%s",
		r.ClusterVersion, highestVersion, strings.Join(awaited, ", "), r.formatRaisedDirectories())
}

// formatRaisedDirectories names the servers that cannot be rolled back, although the cluster version has not risen yet.
func (r *Report) formatRaisedDirectories() string {
	var names []string
	for _, server := range r.Servers {
		if server.DirectoryVersion > r.ClusterVersion {
			names = append(names, server.ID)
		}
	}
	if len(names) == 0 {
		return ""
	}
	return fmt.Sprintf("; a binary of version %d already refuses the data directories of %s", r.ClusterVersion, strings.Join(names, ", "))
}
