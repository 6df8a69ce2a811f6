package session

import (
	"context"
	"fmt"
	"sync"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// primary identifies a cluster between two promotions.
type primary struct{ clusterID, term, clusterChangeCount uint64 }

// LossDetector finds the promotions that may have lost a session's commits. It is safe for concurrent use.
type LossDetector struct {
	session *Session
	mutex   sync.Mutex
	current primary // has every commit since NewLossDetector
}

// NewLossDetector precedes the first commit.
func (s *Session) NewLossDetector(ctx context.Context) (*LossDetector, error) {
	first, err := s.getPrimary(ctx)
	return &LossDetector{session: s, current: first}, err
}

func (s *Session) getPrimary(ctx context.Context) (primary, error) {
	connection, err := s.GetSessionServerConnection(ctx)
	if err != nil {
		return primary{}, err
	}
	return primary{connection.GetClusterID(), connection.GetTerm(), connection.GetClusterChangeCount()}, nil
}

// Check returns nil if the session's cluster has all its commits. It can follow one planned switch since its last success.
func (d *LossDetector) Check(ctx context.Context) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	next, err := d.session.getPrimary(ctx)
	if err != nil || next == d.current {
		return err
	}
	response, err := d.session.callAnyServer(ctx, &wire.AdminRequest{GetLayout: true}, next.clusterID)
	if err != nil {
		return fmt.Errorf("cluster %016x has been promoted, and may lack earlier commits: %w", next.clusterID, err)
	}
	role := response.GetLayout().GetClusterRole()
	last := role.GetSuccession()
	// A cluster that the session has used in between may have commits that neither of the others has.
	former := primary{last.GetFormer().GetId(), last.GetFormer().GetTerm(), next.clusterChangeCount - 1}
	if role.GetTerm() != next.term || last.GetFirstCursor() == "" || d.current != former {
		return fmt.Errorf("cluster %016x has been promoted, and may lack earlier commits", next.clusterID)
	}
	d.current = next
	return nil
}
