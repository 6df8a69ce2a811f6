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

var (
	// ErrIndexOutcomeUnknown accompanies the cause of a failed change of an index whose request may have been applied, or may still be.
	ErrIndexOutcomeUnknown = errors.New("the outcome is unknown")
	// ErrIndexRequestOutdated reports that a request with the caller's own expected version has had no effect.
	ErrIndexRequestOutdated = errors.New("qgraph: the expected version is outdated")
)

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

// sendIndexChange is sendIndexRequest for a change at changeCount. isRepeated is set if an earlier copy of the change may
// have had its effect. No copy takes effect after the server's answer to this call, or to a later one about its name.
func (e *Engine) sendIndexChange(
	ctx context.Context, request *wire.IndexRequest, changeCount uint64, isRepeated *bool,
) (*wire.IndexResponse, error) {
	if err := e.checkCreation(ctx, request); err != nil {
		return nil, err
	}
	conditional := request.CloneVT()
	conditional.ExpectedChangeCount = &changeCount
	response, hasCopies, err := e.sendIndexRequest(ctx, conditional)
	*isRepeated = *isRepeated || hasCopies
	if err != nil && !isFinalIndexError(err, *isRepeated) {
		return nil, fmt.Errorf("%w; %w: the request may take effect until another call to change that index succeeds", err, ErrIndexOutcomeUnknown)
	}
	return response, err
}

// checkCreation refuses a new index below cluster version 3, where a server may give its texts another meaning.
func (e *Engine) checkCreation(ctx context.Context, request *wire.IndexRequest) error {
	if request.Create == nil {
		return nil
	}
	sessionServer, err := e.runtime.GetSessionServer(ctx)
	if err != nil || sessionServer.ClusterVersion >= wire.Version3 {
		return err
	}
	listed, err := e.FetchIndexes(ctx)
	exists := !request.Replaces && slices.ContainsFunc(listed.GetIndexes(), func(status *wire.IndexStatus) bool {
		return status.Definition.Name == request.Create.Name && status.State != wire.IndexState_INDEX_STATE_DROPPING && status.Error == ""
	})
	if err != nil || exists || listed.ClusterVersion >= wire.Version3 {
		return err
	}
	return fmt.Errorf("%w: index %q needs cluster version %d; finish the upgrade of every server first", ErrInvalid, request.Create.Name, wire.Version3)
}

func newLostResponseError(request *wire.IndexRequest) error {
	name, _ := request.GetChangedName()
	return fmt.Errorf("%w: %w: a response was lost during other calls about index %q, so the request may have been applied and undone",
		ErrUnavailable, ErrIndexOutcomeUnknown, name)
}

// ChangeIndex applies a request to change an index at most once, and does not wait for a build or a drop.
func (e *Engine) ChangeIndex(ctx context.Context, request *wire.IndexRequest) (*wire.IndexResponse, error) {
	name, _ := request.GetChangedName()
	listed, err := e.FetchIndexes(ctx)
	for isRepeated := false; err == nil; {
		var response *wire.IndexResponse
		response, err = e.sendIndexChange(ctx, request, listed.ChangeCount, &isRepeated)
		switch {
		case isRepeated && request.Drop != nil && errors.Is(err, ErrNotFound):
			return new(wire.IndexResponse), nil
		case !response.GetIsOutdated():
			return response, err
		case isRepeated && checkSameCluster(listed, response) != nil:
			return nil, newLostResponseError(request)
		case isRepeated:
			// An earlier copy may have applied, and another client may have undone it. A new request would apply it twice.
			if id := findIndexID(listed, name); request.Drop != nil && id != findIndexID(response, name) {
				return &wire.IndexResponse{Id: id, Indexes: response.Indexes, ChangeCount: response.ChangeCount, ClusterId: response.ClusterId}, nil
			} else if request.Drop == nil && (request.Create == nil || request.Replaces || findIndexID(response, name) == 0) {
				return nil, newLostResponseError(request)
			}
		}
		listed = response
	}
	return nil, err
}

// ChangeIndexAt is ChangeIndex for a caller that has seen changeCount. It fails with ErrIndexRequestOutdated if another
// request about the name has followed that.
func (e *Engine) ChangeIndexAt(ctx context.Context, request *wire.IndexRequest, changeCount uint64) (*wire.IndexResponse, error) {
	isRepeated := false
	response, err := e.sendIndexChange(ctx, request, changeCount, &isRepeated)
	switch name, _ := request.GetChangedName(); {
	case response.GetIsRedundant(): // it has not fenced the requests with a later count
		return e.ChangeIndex(ctx, &wire.IndexRequest{Create: request.Create, RequiresUndroppedName: true})
	case response.GetIsOutdated() && isRepeated:
		return nil, newLostResponseError(request)
	case response.GetIsOutdated():
		return nil, fmt.Errorf("%w: another request about index %q has followed it; list the indexes again", ErrIndexRequestOutdated, name)
	}
	return response, err
}

// isFinalIndexError reports whether err shows that no copy of a change can take effect.
func isFinalIndexError(err error, isRepeated bool) bool {
	if errors.Is(err, ErrNotFound) || errors.Is(err, ErrInvalid) || errors.Is(err, ErrTooLarge) {
		return true // the refusal has fenced the other copies
	}
	isRefused := errors.Is(err, ErrPermissionDenied) || errors.Is(err, ErrOverloaded) || errors.Is(err, ErrUnavailable)
	return isRefused && !isRepeated && !errors.Is(err, errOutageLimit)
}

// checkSameCluster fails if the client has moved between two responses, because their IDs and counts are valid in one cluster.
func checkSameCluster(first, second interface{ GetClusterId() uint64 }) error {
	expected, actual := first.GetClusterId(), second.GetClusterId()
	if expected == 0 || actual == 0 || expected == actual {
		return nil
	}
	return NewClusterChangedError(expected, actual)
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

// FetchIndexes returns ListIndexes, with the registry's change count.
func (e *Engine) FetchIndexes(ctx context.Context) (*wire.IndexResponse, error) {
	response, _, err := e.sendIndexRequest(ctx, new(wire.IndexRequest))
	return response, err
}

// ListIndexes returns the indexes whose prefixes the client may read, in order of creation.
func (e *Engine) ListIndexes(ctx context.Context) ([]*wire.IndexStatus, error) {
	response, err := e.FetchIndexes(ctx)
	return response.GetIndexes(), err
}

// CreateIndex declares an index, unless an equal one exists, and waits until it is ready. keepWaiting may be nil.
// Otherwise it gets each status until then, and may end the wait.
func (e *Engine) CreateIndex(
	ctx context.Context, definition *wire.IndexDefinition, keepWaiting func(*wire.IndexStatus) bool,
) (*wire.IndexStatus, error) {
	response, err := e.ChangeIndex(ctx, &wire.IndexRequest{Create: definition})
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
	case status.HasUnfitValue:
		return nil, fmt.Errorf("%w: %s", ErrInvalid, status.Error)
	case status.Error != "":
		return nil, fmt.Errorf("%w: %s", ErrTooLarge, status.Error)
	}
	return status, nil
}

// DropIndex removes an index, and waits until no writer maintains it. Its entries are deleted afterwards.
func (e *Engine) DropIndex(ctx context.Context, name string) error {
	response, err := e.ChangeIndex(ctx, &wire.IndexRequest{Drop: &name})
	if err != nil {
		return err
	}
	return e.AwaitDrop(ctx, name, response)
}

// AwaitDrop is the rest of DropIndex, for an index whose drop response describes.
func (e *Engine) AwaitDrop(ctx context.Context, name string, response *wire.IndexResponse) error {
	if _, err := e.pollIndex(ctx, response, func(*wire.IndexStatus) bool { return true }); err != nil {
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
		if listed, err := e.FetchIndexes(ctx); err == nil {
			if err := checkSameCluster(response, listed); err != nil {
				return nil, err
			}
			statuses = listed.Indexes
		} else if !errors.Is(err, ErrUnavailable) && !errors.Is(err, ErrOverloaded) {
			return nil, err
		}
	}
}
