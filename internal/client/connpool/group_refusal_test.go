package connpool

import (
	"context"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func TestGroupChangeIsNotSentToAServerThatWouldIgnoreIt(t *testing.T) {
	runWithConnection(t, func(t *testing.T, c *Connection) { // its Welcome has no binary version
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		commit := &wire.Commit{GroupChanges: []*wire.GroupChange{{Key: "truck/1", Group: 1, IsDeclared: true}}}
		response, sent, err := c.call(ctx, &wire.Request{Operation: &wire.Request_Commit{Commit: commit}}, nil)
		if expected := wire.NewGroupRefusal(); sent || err != nil || !wire.Equal(response, expected) {
			t.Errorf("got %v and the error %v (sent: %t), expected %v", response, err, sent, expected)
		}
	})
}
