package gateway

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"connectrpc.com/connect"

	qgraphv1 "github.com/dalmoor-freight/qgraph/api/v1"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/changefeed"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// changeService implements qgraphv1.ChangeServiceHandler.
type changeService struct{ service service }

func (g *Gateway) registerChanges(mux *http.ServeMux, options []connect.HandlerOption) {
	path, handler := qgraphv1.NewChangeServiceHandler(changeService{service{g}}, options...)
	handler = g.requireCredential(g.admission.limitRequests(handler))
	mux.Handle(path, handler)
	for shortPath, method := range map[string]string{
		"changes": "ReadChanges", "changes/receive": "Receive", "changes/acknowledge": "Acknowledge", "changes/release": "Release", "changes/renew": "Renew",
		"consumers/create": "CreateConsumer", "consumers/delete": "DeleteConsumer", "consumers/list": "ListConsumers",
	} {
		mux.Handle("POST /v1/"+shortPath, rewriteToProcedure(path+method, handler))
	}
}

// withFeed calls use with the caller's session. The default timeout starts after waitMs.
func (s changeService) withFeed(ctx context.Context, waitMs uint32, use func(context.Context, changefeed.Client, epoch) error) error {
	ctx, cancel := context.WithTimeout(ctx, defaultTimeout+min(time.Duration(waitMs)*time.Millisecond, wire.MaxFeedWait))
	defer cancel()
	return convertError(s.service.withSession(ctx, func(ctx context.Context, pooled *pooledSession) error {
		sessionServer, err := pooled.GetSessionServer(ctx)
		if err != nil {
			return err
		}
		return use(ctx, changefeed.Client{Runtime: pooled.Session}, newEpoch(sessionServer.ClusterID))
	}))
}

func (e epoch) convertTransactions(page *wire.FeedPage) (converted []*qgraphv1.CommittedTransaction, err error) {
	for _, t := range page.GetTransactions() {
		next := &qgraphv1.CommittedTransaction{
			Cursor: t.Cursor, Time: changefeed.FormatTime(time.UnixMicro(t.WallTimeUs)), Principal: t.Principal, Annotation: t.Annotation,
		}
		for _, change := range t.Changes {
			object, err := changefeed.DecodeObject(change)
			previous, previousErr := changefeed.DecodePrevious(change)
			if err = cmp.Or(err, previousErr); err != nil {
				return nil, err
			}
			message := &qgraphv1.Change{Key: change.Key, Deleted: change.IsDeleted, Adds: changefeed.DecodeAdds(change)}
			if object != nil {
				message.Object = e.convertObjects(*object)[0]
			}
			if previous != nil {
				message.Previous = e.convertObjects(*previous)[0]
				message.Previous.Version = ""
			}
			next.Changes = append(next.Changes, message)
		}
		converted = append(converted, next)
	}
	return converted, nil
}

func (s changeService) ReadChanges(ctx context.Context, request *qgraphv1.ReadChangesRequest) (*qgraphv1.ReadChangesResponse, error) {
	response := &qgraphv1.ReadChangesResponse{}
	return response, s.withFeed(ctx, request.WaitMs, func(ctx context.Context, feed changefeed.Client, versions epoch) error {
		since, err := time.Parse(time.RFC3339Nano, request.Since)
		if err != nil && request.Since != "" {
			return fmt.Errorf("%w: since is %.40q, expected a time such as 2027-01-08T14:05:00Z", txn.ErrInvalid, request.Since)
		}
		page, err := feed.ReadPage(ctx, &wire.ReadFeedRequest{
			After: request.After, Through: request.Through, SinceUs: changefeed.ConvertSince(since),
			Key: request.Key, Prefixes: request.Prefixes, ExcludedPrefixes: request.ExcludedPrefixes,
			PartitionIndex: request.Partition, PartitionCount: request.Partitions, Limit: request.Limit, WaitMs: request.WaitMs,
		})
		if response.Cursor, response.HasMore = page.GetCursor(), page.GetHasMore(); err == nil {
			response.Transactions, err = versions.convertTransactions(page)
		}
		return err
	})
}

func (s changeService) Receive(ctx context.Context, request *qgraphv1.ReceiveRequest) (*qgraphv1.ReceiveResponse, error) {
	response := &qgraphv1.ReceiveResponse{}
	return response, s.withFeed(ctx, request.WaitMs, func(ctx context.Context, feed changefeed.Client, versions epoch) error {
		page, err := feed.ReceiveBatch(ctx, &wire.ReceiveRequest{
			Consumer: request.Consumer, Partition: request.Partition, Limit: request.Limit, WaitMs: request.WaitMs, LeaseMs: request.LeaseMs,
		})
		if response.HasMore = page.GetHasMore(); page.GetLease() != 0 {
			response.Lease = strconv.FormatUint(page.Lease, 36)
			response.Transactions, err = versions.convertTransactions(page)
		}
		return err
	})
}

func (s changeService) settleLease(ctx context.Context, consumer, lease string, settlement wire.Settlement) error {
	return s.withFeed(ctx, 0, func(ctx context.Context, feed changefeed.Client, _ epoch) error {
		id, err := strconv.ParseUint(lease, 36, 64)
		if err != nil {
			return fmt.Errorf("%w: lease is %.40q, expected the one that Receive has returned", txn.ErrInvalid, lease)
		}
		return feed.SettleBatch(ctx, &wire.SettleRequest{Consumer: consumer, Lease: id, Settlement: settlement})
	})
}

func (s changeService) Acknowledge(ctx context.Context, request *qgraphv1.AcknowledgeRequest) (*qgraphv1.AcknowledgeResponse, error) {
	return &qgraphv1.AcknowledgeResponse{}, s.settleLease(ctx, request.Consumer, request.Lease, wire.Settlement_SETTLEMENT_ACKNOWLEDGE)
}

func (s changeService) Release(ctx context.Context, request *qgraphv1.ReleaseRequest) (*qgraphv1.ReleaseResponse, error) {
	return &qgraphv1.ReleaseResponse{}, s.settleLease(ctx, request.Consumer, request.Lease, wire.Settlement_SETTLEMENT_RELEASE)
}

func (s changeService) Renew(ctx context.Context, request *qgraphv1.RenewRequest) (*qgraphv1.RenewResponse, error) {
	return &qgraphv1.RenewResponse{}, s.settleLease(ctx, request.Consumer, request.Lease, wire.Settlement_SETTLEMENT_RENEW)
}
