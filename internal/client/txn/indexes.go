package txn

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

var indexPollBackoff = backoff{10 * time.Millisecond, 250 * time.Millisecond}

// ErrIndexOutcomeUnknown accompanies the cause of a failed CreateIndex or DropIndex whose request may have been applied, or may still be.
var ErrIndexOutcomeUnknown = errors.New("the outcome is unknown")

// SendRequest sends a request that may be repeated, with the retries of a read. It adds nothing to the read set.
func SendRequest(t *Tx, request *wire.Request) (*wire.Response, error) {
	response, err := t.call(request)
	if err != nil {
		return nil, t.endRunOnError(err)
	}
	copied := new(wire.Response) // the next request reuses the memory of response
	wire.MustDecode(wire.Encode(response), copied)
	return copied, nil
}

// ExpectShard makes the next read ask shard first for the objects whose locations are not known.
func ExpectShard(t *Tx, shard uint32) { t.nearbyLocation = wire.EncodeLocation(shard) }

// sendIndexRequest also reports whether an earlier copy of request may have had its effect.
func (e *Engine) sendIndexRequest(ctx context.Context, request *wire.IndexRequest) (result *wire.IndexResponse, isRepeated bool, err error) {
	err = e.Run(ctx, Options{ReadOnly: true}, func(t *Tx) error {
		response, err := SendRequest(t, &wire.Request{Operation: &wire.Request_Indexes{Indexes: request}})
		result, isRepeated = response.GetIndexes(), t.retries.failoverCount > 0
		return err
	})
	return result, isRepeated, err
}

// sendIndexChange is sendIndexRequest for a creation or a drop. No copy of request takes effect after the server's
// answer to this call or to a later one.
func (e *Engine) sendIndexChange(ctx context.Context, request *wire.IndexRequest) (response *wire.IndexResponse, isRepeated bool, err error) {
	response, _, err = e.sendIndexRequest(ctx, new(wire.IndexRequest))
	for isOutdated := true; err == nil && isOutdated; isOutdated = response.GetIsOutdated() {
		var hasCopies bool
		previous, conditional := response, request.CloneVT()
		conditional.ExpectedChangeCount = &response.ChangeCount
		response, hasCopies, err = e.sendIndexRequest(ctx, conditional)
		isRepeated = isRepeated || hasCopies
		if err != nil && !isFinalIndexError(err, isRepeated) {
			return nil, isRepeated, fmt.Errorf("%w; %w: the request may take effect until another call to create or drop an index succeeds",
				err, ErrIndexOutcomeUnknown)
		} else if err != nil || !isRepeated || !response.IsOutdated {
			continue
		}
		// An earlier copy may have applied, and another client may have undone it. A new request would apply it twice.
		if request.Create != nil && findIndexID(response, request.Create.Name) == 0 {
			return nil, true, fmt.Errorf("%w: %w: a response was lost during other calls to create or drop indexes, so index %q may have been created and dropped",
				ErrUnavailable, ErrIndexOutcomeUnknown, request.Create.Name)
		} else if id := findIndexID(previous, request.GetDrop()); request.Drop != nil && id != findIndexID(response, *request.Drop) {
			return &wire.IndexResponse{Id: id, Indexes: response.Indexes}, true, nil
		}
	}
	return response, isRepeated, err
}

// isFinalIndexError reports whether err shows that no copy of a creation or drop can take effect.
func isFinalIndexError(err error, isRepeated bool) bool {
	if errors.Is(err, ErrNotFound) || errors.Is(err, ErrInvalid) || errors.Is(err, ErrTooLarge) {
		return true // the refusal has fenced the other copies
	}
	isRefused := errors.Is(err, ErrPermissionDenied) || errors.Is(err, ErrOverloaded) || errors.Is(err, ErrUnavailable)
	return isRefused && !isRepeated && !errors.Is(err, errOutageLimit)
}

// findIndexID returns 0 unless response lists an index with name that is not being dropped.
func findIndexID(response *wire.IndexResponse, name string) uint64 {
	for _, status := range response.Indexes {
		if status.Definition.Name == name && status.State != wire.IndexState_INDEX_STATE_DROPPING {
			return status.Id
		}
	}
	return 0
}

// ListIndexes returns the indexes whose prefixes the client may read, in order of creation.
func (e *Engine) ListIndexes(ctx context.Context) ([]*wire.IndexStatus, error) {
	response, _, err := e.sendIndexRequest(ctx, new(wire.IndexRequest))
	return response.GetIndexes(), err
}

// CreateIndex declares an index, unless an equal one exists, and waits until it is ready. keepWaiting may be nil.
// Otherwise it gets each status until then, and may end the wait.
func (e *Engine) CreateIndex(
	ctx context.Context, definition *wire.IndexDefinition, keepWaiting func(*wire.IndexStatus) bool,
) (*wire.IndexStatus, error) {
	response, _, err := e.sendIndexChange(ctx, &wire.IndexRequest{Create: definition})
	if err != nil {
		return nil, err
	}
	return e.AwaitIndex(ctx, definition, response, keepWaiting)
}

// AwaitIndex is the rest of CreateIndex, for an index whose creation response describes.
func (e *Engine) AwaitIndex(
	ctx context.Context, definition *wire.IndexDefinition, response *wire.IndexResponse, keepWaiting func(*wire.IndexStatus) bool,
) (*wire.IndexStatus, error) {
	status, err := e.pollIndex(ctx, response, func(status *wire.IndexStatus) bool {
		return status.State == wire.IndexState_INDEX_STATE_BUILDING && (keepWaiting == nil || keepWaiting(status))
	})
	switch {
	case err != nil:
		return nil, fmt.Errorf("index %q is still being built: %w", definition.Name, err)
	case status == nil || status.State == wire.IndexState_INDEX_STATE_DROPPING:
		return nil, fmt.Errorf("%w: index %q was dropped while it was being built", ErrNotFound, definition.Name)
	case status.Violation != nil:
		return nil, newUniqueViolationError(status.Violation)
	case status.Error != "":
		return nil, fmt.Errorf("%w: %s", ErrTooLarge, status.Error)
	}
	return status, nil
}

// DropIndex removes an index, and waits until no writer maintains it. Its entries are deleted afterwards.
func (e *Engine) DropIndex(ctx context.Context, name string) error {
	response, isRepeated, err := e.sendIndexChange(ctx, &wire.IndexRequest{Drop: &name})
	if isRepeated && errors.Is(err, ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	if _, err = e.pollIndex(ctx, response, func(*wire.IndexStatus) bool { return true }); err != nil {
		return fmt.Errorf("index %q is still being dropped: %w", name, err)
	}
	return nil
}

// pollIndex returns the first status of the index of response that keepWaiting rejects, or nil once the index is gone.
func (e *Engine) pollIndex(ctx context.Context, response *wire.IndexResponse, keepWaiting func(*wire.IndexStatus) bool) (*wire.IndexStatus, error) {
	for statuses, pollCount := response.Indexes, 0; ; pollCount++ {
		position := slices.IndexFunc(statuses, func(status *wire.IndexStatus) bool { return status.Id == response.Id })
		if position < 0 {
			return nil, nil
		} else if !keepWaiting(statuses[position]) {
			return statuses[position], nil
		}
		if err := e.backOff(ctx, indexPollBackoff, pollCount/4); err != nil {
			return nil, err
		}
		if listed, err := e.ListIndexes(ctx); err == nil {
			statuses = listed
		} else if !errors.Is(err, ErrUnavailable) && !errors.Is(err, ErrOverloaded) {
			return nil, err
		}
	}
}
