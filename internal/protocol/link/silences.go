package link

import (
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/accrual"
)

// Silence describes a suspicion of a replication peer, at its start or at its end.
type Silence struct {
	Server uint32
	// Duration is the age of the unanswered ping, in the running time of this process. Timeout is its limit.
	Duration, Timeout time.Duration
	IsReported        bool // another server has suspected Server too, which shortens Timeout
	HasEnded          bool
}

func (t *Table) recordSilence(l *link, hasEnded bool) {
	if now := t.process.Now; l.isReplicationPeer && l.accrual.HasProbe() {
		t.newSilences = append(t.newSilences, Silence{
			Server: l.server, Duration: l.accrual.GetSilence(now), Timeout: l.accrual.GetTimeout(now, accrual.Failed),
			IsReported: l.accrual.IsReported(), HasEnded: hasEnded,
		})
	}
}

// GetSilences returns the silences that have started in the last tick, or have ended since the tick before.
func (t *Table) GetSilences() []Silence { return t.silences }

// IsSilent reports whether server has not answered a ping within its timeout.
func (t *Table) IsSilent(server uint32) bool { return t.get(server).isSilent() }

// GetTickLateness returns how late the last tick was.
func (t *Table) GetTickLateness() time.Duration { return t.tickLateness }
