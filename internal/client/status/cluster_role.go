package status

import (
	"fmt"
	"strings"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/cmdline"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/changefeed"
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
	// IsSealed is set while a promotion of a standby is unfinished, and AcceptsLoss if that is an unplanned one.
	IsSealed    bool `json:"is_sealed,omitempty"`
	AcceptsLoss bool `json:"accepts_loss,omitempty"`
	// Standby is nil unless the cluster is one, and a server reports its lag or its seeding.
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
	IsRestored bool   `json:"is_restored,omitempty"` // this cluster is a promoted restore of its backup
	// Its transactions after LastCursor are lost. None of them was acknowledged before CurrentAt.
	LastCursor string    `json:"last_cursor,omitempty"`
	CurrentAt  time.Time `json:"current_at,omitzero"`
}

func summarizeRole(layout *wire.Layout, answers map[uint32]Answer) ClusterRole {
	role := ClusterRole{Name: RolePrimary, Term: layout.ClusterRole.GetTerm()}
	switch {
	case layout.IsStandby():
		role.Name, role.PrimaryID = RoleStandby, fmt.Sprintf("%016x", layout.ClusterRole.Pairing.Primary.GetId())
		role.addProgress(answers)
	case layout.IsFenced():
		role.Name, role.PrimaryID = RoleFenced, fmt.Sprintf("%016x", layout.Fence.Id)
	case layout.IsFrozen():
		role.Name = RolePaused
	}
	if last := layout.ClusterRole.GetSuccession(); last.GetFormer() != nil {
		role.Former = SummarizeSuccession(last)
	}
	for _, cluster := range layout.ClusterRole.GetSuccession().ListUnfenced() {
		role.UnfencedIDs = append(role.UnfencedIDs, fmt.Sprintf("%016x", cluster.Id))
	}
	return role
}

// SummarizeSuccession returns the former primary of last.
func SummarizeSuccession(last *wire.Succession) *FormerPrimary {
	former := &FormerPrimary{
		ID: fmt.Sprintf("%016x", last.Former.Id), IsFenced: last.IsFenced, IsLossless: last.FirstCursor != "", IsRestored: last.IsRestored, LastCursor: last.LastCursor,
	}
	if last.CurrentAtMs != 0 {
		former.CurrentAt = time.UnixMilli(last.CurrentAtMs).UTC()
	}
	return former
}

// addProgress takes the newest report, because a deposed leader may have one too.
func (r *ClusterRole) addProgress(answers map[uint32]Answer) {
	var newest *wire.NodeStatus
	for _, answer := range answers {
		if answer.Status.GetStandbyProgress().GetUpdateCount() > newest.GetStandbyProgress().GetUpdateCount() {
			newest = answer.Status
		}
	}
	if newest == nil {
		return
	}
	progress := newest.StandbyProgress
	if r.IsSealed, r.AcceptsLoss = progress.IsSealed, progress.AcceptsLoss; progress.Cursor == "" || progress.CurrentAtMs != 0 {
		r.Standby = &StandbyProgress{float64(newest.Gauges[wire.StandbyLagGauge]) / 1000, progress.Cursor, progress.SeededObjectCount, progress.Error}
	}
}

func (r ClusterRole) describeBriefly() string {
	switch {
	case r.Name == RolePaused:
		return "writes are refused during a switch to the standby"
	case r.Name == RoleFenced:
		return "the cluster is fenced, because cluster " + r.PrimaryID + " has replaced it"
	case r.IsSealed:
		return "the cluster is a standby that an unfinished promotion has sealed, and no longer follows cluster " + r.PrimaryID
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
		return "If the promote command was interrupted, run it again on the standby to finish the switch, or on this cluster to cancel it."
	case r.Name == RoleFenced:
		return "After a planned switch, " + cmdline.FormatInline("standby follow") + " makes it the standby. Otherwise first run " +
			cmdline.FormatInline("standby init --discard-data --primary PRIMARY") + "."
	case r.AcceptsLoss:
		return "If the primary is lost, " + cmdline.FormatInline("cluster promote --accept-loss") + " finishes the promotion. Otherwise " +
			cmdline.FormatInline("standby init --discard-data --primary PRIMARY") + " seeds this cluster again."
	case r.IsSealed:
		return "If the switch was interrupted, " + cmdline.FormatInline("cluster promote") + " finishes it."
	case r.Name == RoleStandby && (r.Standby == nil || r.Standby.Cursor != "" && r.Standby.LagSeconds > maxNormalLagSeconds):
		return "Check that " + cmdline.FormatInline("standby follow") + " runs, and reaches the primary."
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
	if r.Name == RolePrimary && !r.Former.IsLossless {
		fmt.Fprintf(text, "promoted without %s\n", r.Former.DescribeLoss())
	}
}

// DescribeLoss returns a phrase for the transactions that the promotion has given up.
func (f *FormerPrimary) DescribeLoss() string {
	text := "the transactions of cluster " + f.ID + " after cursor " + f.LastCursor
	if f.IsRestored {
		text = "the transactions of cluster " + f.ID + " after the restored backup"
	} else if f.LastCursor == "" {
		text = "the transactions that cluster " + f.ID + " has committed since its own promotion"
	}
	if !f.CurrentAt.IsZero() {
		text += "; none of those was acknowledged before " + changefeed.FormatTime(f.CurrentAt)
	}
	return text
}
