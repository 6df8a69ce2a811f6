package connpool

import (
	"context"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func TestOperationThatAServerDoesNotKnowIsUnavailableThere(t *testing.T) {
	runWithConnection(t, func(t *testing.T, c *Connection) { // its Welcome has no binary version
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		for _, request := range []*wire.Request{
			{Operation: &wire.Request_Feed{Feed: &wire.FeedRequest{ListConsumers: true}}},
			{Operation: &wire.Request_Indexes{Indexes: &wire.IndexRequest{}}},
			{Operation: &wire.Request_Query{Query: &wire.QueryRequest{}}},
			{Operation: &wire.Request_Call{Call: &wire.CallRequest{}}},
		} {
			if response, sent, err := c.call(ctx, request, nil); sent || response.GetFailure().GetCode() != wire.Code_CODE_UNAVAILABLE {
				t.Errorf("%T: got %v and the error %v (sent: %t), expected CODE_UNAVAILABLE", request.Operation, response, err, sent)
			}
		}
	})
}
