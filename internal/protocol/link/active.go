package link

import (
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/accrual"
)

// Most links of a large cluster have nothing to send and no timer. Ticks visit only the active links, and an
// executor's copy takes only those that may have changed. So every change of a link must activate it.

// activate returns the link to server, for the caller to change.
func (t *Table) activate(server uint32) *link {
	l := t.get(server)
	t.markActive(l)
	return l
}

func (t *Table) markActive(l *link) {
	if !l.isActive {
		l.isActive = true
		t.active = append(t.active, l)
	}
}

// needsTicks reports whether a tick could change l, or has to report it.
func (t *Table) needsTicks(l *link) bool {
	return l.isReplicationPeer || l.server == t.process.Server || l.isUnflushed || l.deferredUntil != 0 || l.expectingSince != 0 ||
		l.level != accrual.Responsive || l.isSuspected() || l.wasSuspected || l.relay != 0 || l.accrual.HasProbe() || l.accrual.IsReported()
}

// deactivateLinks ends a tick.
func (t *Table) deactivateLinks() {
	t.active = slices.DeleteFunc(t.active, func(l *link) bool {
		if l.isActive = t.needsTicks(l); !l.isActive {
			t.markUncopied(l)
		}
		return !l.isActive
	})
}

func (t *Table) markUncopied(l *link) {
	if !l.isUncopied {
		l.isUncopied = true
		t.uncopied = append(t.uncopied, l)
	}
}
