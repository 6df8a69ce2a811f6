package gateway

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"
	"unicode/utf8"

	qgraphv1 "github.com/dalmoor-freight/qgraph/api/v1"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// service implements qgraphv1.GraphServiceHandler.
type service struct{ *Gateway }

// epoch converts objects, with their versions, to the API's form.
type epoch txn.VersionEpoch

func newEpoch(clusterID uint64) epoch { return epoch(txn.NewVersionEpoch(clusterID)) }

func (e epoch) formatVersion(object txn.Object) string {
	return txn.VersionEpoch(e).FormatVersion(object)
}

func (e epoch) convertObjects(objects ...txn.Object) []*qgraphv1.Object {
	converted := make([]*qgraphv1.Object, len(objects))
	for index, object := range objects {
		message := &qgraphv1.Object{Key: object.Key, Exists: object.Exists, Version: e.formatVersion(object)}
		switch {
		case !object.Exists:
		case utf8.Valid(object.Value):
			message.Content = &qgraphv1.Object_Value{Value: string(object.Value)}
		default:
			message.Content = &qgraphv1.Object_ValueBytes{ValueBytes: object.Value}
		}
		for _, ref := range object.Refs {
			message.Refs = append(message.Refs, &qgraphv1.Ref{Label: ref.Label, Key: ref.Key})
		}
		converted[index] = message
	}
	return converted
}

// withSession calls use with the caller's session, under the call's timeout and while its credential is valid.
func (s service) withSession(ctx context.Context, use func(context.Context, *pooledSession) error) error {
	ctx, cancel := limitTime(ctx)
	defer cancel()
	return s.runWhileValid(ctx, getPrincipal(ctx), errUnauthenticated, func(ctx context.Context) error {
		pooled, err := s.sessions.acquire(ctx, getPrincipal(ctx))
		if err != nil {
			return err
		}
		defer s.sessions.release(pooled)
		return use(ctx, pooled)
	})
}

func (s service) runTransaction(ctx context.Context, options txn.Options, function func(context.Context, *txn.Tx, epoch) error) error {
	return s.withSession(ctx, func(ctx context.Context, pooled *pooledSession) error {
		sessionServer, err := pooled.GetSessionServer(ctx)
		if err != nil {
			return err
		}
		options.MaxQueueDelay = getMaxQueueDelay(ctx)
		share := ctx.Value(chargeKey{}).(*charge)
		return share.runWithinReadBudget(ctx, func() error {
			return pooled.Engine.Run(ctx, options, func(tx *txn.Tx) error {
				share.resetReadBytes()
				return function(ctx, tx, newEpoch(sessionServer.ClusterID))
			})
		})
	})
}

// runView returns the response that read computed from current objects.
func runView[Response any](
	ctx context.Context, s service, isBackground bool, read func(*txn.Tx, epoch) (*Response, error),
) (response *Response, err error) {
	options := txn.Options{ReadOnly: true, IsBackground: isBackground}
	err = s.runTransaction(ctx, options, func(_ context.Context, tx *txn.Tx, versions epoch) (err error) {
		response, err = read(tx, versions)
		return err
	})
	return response, convertError(err)
}

func (s service) Get(ctx context.Context, request *qgraphv1.GetRequest) (*qgraphv1.GetResponse, error) {
	return runView(ctx, s, request.Background, func(tx *txn.Tx, versions epoch) (*qgraphv1.GetResponse, error) {
		objects, err := readObjects(tx, request.Keys)
		if err == nil { // a repeated key is read once, and sent each time
			err = ctx.Value(chargeKey{}).(*charge).raiseReadBytes(measureObjects(objects))
		}
		if err != nil {
			return nil, err
		}
		response := &qgraphv1.GetResponse{Objects: versions.convertObjects(objects...)}
		names := make([]txn.CounterName, len(request.Counters))
		for index, name := range request.Counters {
			names[index] = txn.CounterName{Key: name.Key, Counter: name.Counter}
		}
		if err := txn.PrefetchCounters(tx, names); err != nil {
			return nil, err
		}
		for _, name := range request.Counters {
			value, err := tx.GetCounter(name.Key, name.Counter)
			if err != nil {
				return nil, err
			}
			response.Counters = append(response.Counters, &qgraphv1.Counter{Key: name.Key, Counter: name.Counter, Value: value})
		}
		if request.AllCounters {
			err = appendAllCounters(response, tx, request.Keys)
		}
		return response, err
	})
}

func appendAllCounters(response *qgraphv1.GetResponse, tx *txn.Tx, keys []string) error {
	counters, err := txn.ListCounters(tx, keys)
	isListed := make(map[string]bool, len(counters))
	for index, values := range counters {
		if isListed[keys[index]] {
			continue
		}
		isListed[keys[index]] = true
		for _, name := range slices.Sorted(maps.Keys(values)) {
			response.Counters = append(response.Counters, &qgraphv1.Counter{Key: keys[index], Counter: name, Value: values[name]})
		}
	}
	return err
}

// readObjects is Tx.GetMany, which would copy an object for each repetition of its key.
func readObjects(tx *txn.Tx, keys []string) ([]txn.Object, error) {
	if len(keys) > keyspace.MaxReadObjects {
		return nil, fmt.Errorf("%w: the call names %d keys; the limit is %d", txn.ErrTooLarge, len(keys), keyspace.MaxReadObjects)
	}
	distinctKeys := slices.Compact(slices.Sorted(slices.Values(keys)))
	distinct, err := tx.GetMany(distinctKeys...)
	if err != nil {
		return nil, err
	}
	objects := make([]txn.Object, len(keys))
	for index, key := range keys {
		position, _ := slices.BinarySearch(distinctKeys, key)
		objects[index] = distinct[position]
	}
	if measureObjects(objects) > maxReadBytes {
		return nil, errReadTooLarge
	}
	return objects, nil
}

// measureObjects stops counting beyond maxReadBytes.
func measureObjects(objects []txn.Object) (byteCount int) {
	for index := 0; index < len(objects) && byteCount <= maxReadBytes; index++ {
		byteCount += len(objects[index].Value)
		for _, ref := range objects[index].Refs {
			byteCount += len(ref.Label) + len(ref.Key)
		}
	}
	return byteCount
}

func (s service) Scan(ctx context.Context, request *qgraphv1.ScanRequest) (*qgraphv1.ScanResponse, error) {
	return runView(ctx, s, request.Background, func(tx *txn.Tx, versions epoch) (*qgraphv1.ScanResponse, error) {
		page, err := scanPage(tx, versions, request)
		return &qgraphv1.ScanResponse{Objects: versions.convertObjects(page.objects...), NextAfter: page.nextAfter, Version: page.version}, err
	})
}

type scannedPage struct {
	objects            []txn.Object
	nextAfter, version string
}

// scanPage also reads the object after the page, so that its transaction validates whether there is one.
func scanPage(tx *txn.Tx, versions epoch, request *qgraphv1.ScanRequest) (page scannedPage, err error) {
	pageSize, err := resolvePageSize(request.GetLimit())
	if err != nil {
		return page, err
	}
	page.objects, err = tx.Scan(request.GetPrefix(), txn.ScanOptions{After: request.GetAfter(), Limit: pageSize + 1})
	if len(page.objects) > pageSize {
		page.objects, page.nextAfter = page.objects[:pageSize], page.objects[pageSize-1].Key
	}
	page.version = versions.digestPage(page.objects, len(page.objects) == pageSize, page.nextAfter)
	return page, err
}

// digestPage returns a version that covers the keys and versions of a page and, if coversNextPosition, where the next one starts.
// Only without that position does it equal the version from a server of cluster version 3.
func (e epoch) digestPage(objects []txn.Object, coversNextPosition bool, nextPosition string) string {
	var encoded []byte
	for _, object := range objects {
		encoded = binary.AppendUvarint(append(binary.AppendUvarint(encoded, uint64(len(object.Key))), object.Key...), object.Version())
	}
	if coversNextPosition {
		encoded = append(append(encoded, 0), nextPosition...) // no key has the length 0
	}
	digest := sha256.Sum256(encoded)
	return string(e) + hex.EncodeToString(digest[:16])
}

func resolveDepth(depth *uint32) int {
	if depth == nil {
		return 1
	}
	return int(*depth)
}

func (s service) Traverse(ctx context.Context, request *qgraphv1.TraverseRequest) (*qgraphv1.TraverseResponse, error) {
	limit, err := resolvePageSize(request.Limit)
	if err != nil {
		return nil, convertError(err)
	}
	traversal := txn.Traversal{Roots: request.Keys, Labels: request.Labels, Depth: resolveDepth(request.Depth), Limit: limit}
	return runView(ctx, s, request.Background, func(tx *txn.Tx, versions epoch) (*qgraphv1.TraverseResponse, error) {
		objects, isTruncated, err := tx.TraverseWithTruncation(traversal)
		return &qgraphv1.TraverseResponse{Objects: versions.convertObjects(objects...), Truncated: isTruncated}, err
	})
}

func (s service) Resolve(ctx context.Context, request *qgraphv1.ResolveRequest) (*qgraphv1.ResolveResponse, error) {
	var result []byte
	var isCommitted bool
	err := s.withSession(ctx, func(ctx context.Context, pooled *pooledSession) (err error) {
		switch subject := request.Subject.(type) {
		case *qgraphv1.ResolveRequest_IdempotencyKey:
			result, isCommitted, err = pooled.Engine.ResolveIdempotencyKey(ctx, subject.IdempotencyKey)
		case *qgraphv1.ResolveRequest_Attempt:
			var attempt txn.Attempt
			if err = attempt.UnmarshalText([]byte(subject.Attempt)); err == nil {
				result, isCommitted, err = pooled.Engine.ResolveCall(ctx, attempt)
			}
		default:
			err = fmt.Errorf("%w: set idempotencyKey or attempt", txn.ErrInvalid)
		}
		return err
	})
	return buildResolveResponse(result, isCommitted), convertError(err)
}
