package status

import (
	"fmt"
	"strings"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// RoleName is what a cluster does for applications.
type RoleName string

// The roles.
const (
	RolePrimary RoleName = "primary"
	RolePaused  RoleName = "paused" // a primary that refuses writes during a planned switch
	RoleFenced  RoleName = "fenced"
	RoleStandby RoleName = "standby"
)

// maxNormalLagSeconds is the lag above which a standby needs attention.
const maxNormalLagSeconds = 10

// ClusterRole describes a cluster's relation to its primary, successor and former primary.
type ClusterRole struct {
	Name RoleName `json:"name"`
	Term uint64   `json:"term"`
	// PrimaryID is the cluster that a standby follows, or that has replaced a fenced one.
	PrimaryID string `json:"primary_id,omitempty"`
	// Standby is nil unless the cluster is one, and a server reports its progress.
	Standby *StandbyProgress `json:"standby,omitempty"`
	Former  *FormerPrimary   `json:"former_primary,omitempty"`
	// UnfencedIDs are the replaced clusters that have not confirmed their fence, Former included.
	UnfencedIDs []string `json:"unfenced_ids,omitempty"`
}

// StandbyProgress is how far a standby has followed.
type StandbyProgress struct {
	// LagSeconds bounds the age of the commits that the standby lacks.
	LagSeconds        float64 `json:"lag_seconds"`
	Cursor            string  `json:"cursor"` // empty during the seeding
	SeededObjectCount uint64  `json:"seeded_object_count"`
	Error             string  `json:"error,omitempty"`
}

// FormerPrimary is the cluster that the last promotion has replaced.
type FormerPrimary struct {
	ID         string `json:"id"`
	IsFenced   bool   `json:"is_fenced"`
	IsLossless bool   `json:"is_lossless"`
	// Its transactions after LastCursor are lost. None of them was acknowledged before CurrentAt.
	LastCursor string    `json:"last_cursor,omitempty"`
	CurrentAt  time.Time `json:"current_at,omitzero"`
}

func summarizeRole(layout *wire.Layout, answers map[uint32]Answer) ClusterRole {
	role := ClusterRole{Name: RolePrimary, Term: layout.ClusterRole.GetTerm()}
	switch {
	case layout.IsStandby():
		role.Name, role.PrimaryID = RoleStandby, fmt.Sprintf("%016x", layout.ClusterRole.Pairing.Primary.GetId())
		role.Standby = summarizeProgress(answers)
	case layout.IsFenced():
		role.Name, role.PrimaryID = RoleFenced, fmt.Sprintf("%016x", layout.Fence.Id)
	case layout.IsFrozen():
		role.Name = RolePaused
	}
	if last := layout.ClusterRole.GetSuccession(); last.GetFormer() != nil {
		role.Former = &FormerPrimary{ID: fmt.Sprintf("%016x", last.Former.Id), IsFenced: last.IsFenced, IsLossless: last.FirstCursor != "", LastCursor: last.LastCursor}
		if last.CurrentAtMs != 0 {
			role.Former.CurrentAt = time.UnixMilli(last.CurrentAtMs).UTC()
		}
	}
	for _, cluster := range layout.ClusterRole.GetSuccession().ListUnfenced() {
		role.UnfencedIDs = append(role.UnfencedIDs, fmt.Sprintf("%016x", cluster.Id))
	}
	return role
}

// summarizeProgress takes the newest report, because a deposed leader may have one too.
func summarizeProgress(answers map[uint32]Answer) *StandbyProgress {
	var newest *wire.NodeStatus
	for _, answer := range answers {
		if answer.Status.GetStandbyProgress().GetUpdateCount() > newest.GetStandbyProgress().GetUpdateCount() {
			newest = answer.Status
		}
	}
	if newest == nil {
		return nil
	}
	progress := newest.StandbyProgress
	return &StandbyProgress{float64(newest.Gauges[wire.StandbyLagGauge]) / 1000, progress.Cursor, progress.SeededObjectCount, progress.Error}
}

func (r ClusterRole) describeBriefly() string {
	switch {
	case r.Name == RolePaused:
		return "writes are refused during a switch to the standby"
	case r.Name == RoleFenced:
		return "the cluster is fenced, because cluster " + r.PrimaryID + " has replaced it"
	case r.Standby == nil:
		return "the cluster is a standby of cluster " + r.PrimaryID + ", with an unknown lag"
	case r.Standby.Cursor == "":
		return fmt.Sprintf("the cluster is being seeded as a standby of cluster %s, and has %d objects so far", r.PrimaryID, r.Standby.SeededObjectCount)
	}
	return fmt.Sprintf("the cluster is a standby of cluster %s, %s behind", r.PrimaryID, formatSeconds(r.Standby.LagSeconds))
}

func (r ClusterRole) describeAction() string {
	switch {
	case r.Name == RolePaused:
		return "If `qgraph cluster promote` was interrupted, run it again on the standby to finish the switch, or on this cluster to cancel it."
	case r.Name == RoleFenced:
		return "After a planned switch, `qgraph standby follow` makes it the standby. Otherwise run `qgraph standby init --discard-data` first."
	case r.Name == RoleStandby && (r.Standby == nil || r.Standby.Cursor != "" && r.Standby.LagSeconds > maxNormalLagSeconds):
		return "Check that `qgraph standby follow` runs, and reaches the primary."
	}
	return ""
}

func (r ClusterRole) writeText(text *strings.Builder) {
	if r.Name != RolePrimary {
		fmt.Fprintf(text, "role: %s\n", r.describeBriefly())
	}
	if r.Standby != nil && r.Standby.Error != "" {
		fmt.Fprintf(text, "warning: the follower reports: %s\n", r.Standby.Error)
	}
	if r.Former == nil {
		return
	}
	for _, id := range r.UnfencedIDs {
		fmt.Fprintf(text, "warning: the former primary %s is not fenced yet, so a client that reaches it may commit there\n", id)
	}
	if r.Name == RolePrimary && !r.Former.IsLossless && r.Former.LastCursor != "" {
		fmt.Fprintf(text, "promoted without the transactions of cluster %s after cursor %s; none of those was acknowledged before %s\n",
			r.Former.ID, r.Former.LastCursor, r.Former.CurrentAt.Format(time.RFC3339Nano))
	}
}
