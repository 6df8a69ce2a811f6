package status

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/cmdline"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// maxListedItems limits each list of the text form; the JSON form is complete.
const maxListedItems = 10

// FormatText returns the report for a terminal.
func (r *Report) FormatText() string {
	var text strings.Builder
	fmt.Fprintf(&text, "cluster %s: %d servers, fault tolerance %d, layout version %d\n", r.ClusterID, len(r.Servers), r.FaultTolerance, r.LayoutVersion)
	fmt.Fprintf(&text, "%s\n\n", strings.TrimSpace(r.Summary.FormatLine()+"\n"+r.Summary.LastResort))
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	_, _ = fmt.Fprintln(table, "ID\tADDRESS\tZONE\tREPLICAS\tLEADERS\tVERSION\tSTATE")
	for _, server := range r.Servers {
		_, _ = fmt.Fprintf(table, "%s\t%s\t%s\t%d\t%d\t%s\t%s\n", server.ID, server.Address, cmp.Or(server.Zone, "-"),
			server.ReplicaCount, server.LeaderCount, server.formatVersion(), server.formatState())
	}
	_ = table.Flush() // a strings.Builder does not fail

	fmt.Fprintf(&text, "\nshards: %d healthy, %d degraded, %d unavailable\n", r.Shards.Healthy, r.Shards.Degraded, r.Shards.Unavailable)
	writeLines(&text, r.Shards.Problems, func(problem Problem) string {
		line := fmt.Sprintf("%d %s (%s)", len(problem.Shards), problem.State, formatList(problem.Shards))
		if len(problem.WaitingFor) > 0 {
			line += ", waiting for " + strings.Join(problem.WaitingFor, ", ")
		}
		return line + "\n    " + problem.Remedy
	})
	text.WriteString(r.FormatTolerance())
	fmt.Fprintf(&text, "pending attempts: %d, locking %d objects\n", r.Pending.AttemptCount, r.Pending.LockedObjectCount)
	writeLines(&text, r.Pending.Attempts, func(attempt PendingAttempt) string {
		line := fmt.Sprintf("%s for %s on shards %s", attempt.ID, time.Duration(attempt.AgeMs)*time.Millisecond, formatList(attempt.Participants))
		if len(attempt.BlockedBy) > 0 {
			line += "; it ends when these shards return: " + formatList(attempt.BlockedBy)
		}
		return line
	})
	fmt.Fprintf(&text, "requests refused since the servers started: %d as unavailable, %d as overloaded\n", r.Refusals.Unavailable, r.Refusals.Overloaded)
	fmt.Fprintf(&text, "rebalancing: %s\n", r.Rebalancing.FormatProgress())
	if len(r.PreferredZones) > 0 {
		fmt.Fprintf(&text, "preferred zones: %s\n", strings.Join(r.PreferredZones, ", "))
	}
	fmt.Fprintf(&text, "placement: %s\n", r.Placement.formatText())
	fmt.Fprintf(&text, "cluster version: %s\n", r.formatClusterVersion())
	r.Changes.writeText(&text)
	for _, name := range slices.Sorted(maps.Keys(r.IndexWarnings)) {
		fmt.Fprintf(&text, "warning: index %s: %s\n", name, r.IndexWarnings[name])
	}
	if r.Restoring {
		fmt.Fprintf(&text, "applications are refused: %s\n", wire.UnfinishedRestoreMessage)
	}
	r.Role.writeText(&text)
	if r.CopyOf != "" {
		fmt.Fprintf(&text, "this is a restored copy of cluster %s; %s moves that cluster's clients to it\n", r.CopyOf, cmdline.FormatInline("cluster promote"))
	}
	if len(r.Loads) > 0 {
		text.WriteString("load by principal:\n")
		writeLines(&text, r.Loads, PrincipalLoad.formatText)
	}
	if len(r.Conflicts) > 0 {
		text.WriteString("recent conflicts:\n")
		writeLines(&text, r.Conflicts, Conflict.formatText)
	}
	if len(r.HotKeys) > 0 {
		fmt.Fprintf(&text, "hot keys: %d\n", len(r.HotKeys))
		writeLines(&text, r.HotKeys, func(key string) string { return fmt.Sprintf("%q", key) })
	}
	return text.String()
}

func (s Server) formatState() string {
	state := string(s.State)
	if s.State == ServerWaiting {
		state += " for other servers"
	}
	if s.Draining {
		state += ", draining"
	}
	if s.Degraded {
		state += ", degraded"
	}
	if s.IsForgetDeferred {
		state += ", to be forgotten once enough servers run"
	}
	if len(s.Relayed) > 0 {
		state += ", reaches " + strings.Join(s.Relayed, ", ") + " only through other servers"
	}
	if s.Error != "" {
		state += " (" + s.Error + ")"
	}
	return state
}

func writeLines[Item any](text *strings.Builder, items []Item, format func(Item) string) {
	for _, item := range items[:min(len(items), maxListedItems)] {
		fmt.Fprintf(text, "  %s\n", format(item))
	}
	if len(items) > maxListedItems {
		fmt.Fprintf(text, "  and %d more; see --json\n", len(items)-maxListedItems)
	}
}

func formatList(shards []uint32) string {
	list := strings.Trim(fmt.Sprint(shards[:min(len(shards), maxListedItems)]), "[]")
	if len(shards) > maxListedItems {
		list += " ..."
	}
	return list
}
