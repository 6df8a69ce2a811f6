package frontend

import (
	"time"
	"unsafe"

	"github.com/dalmoor-freight/qgraph/internal/base/buffer"
	"github.com/dalmoor-freight/qgraph/internal/base/freelist"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/affinity"
)

// operation is a request in progress. It owns the structs of its request and of its response, and is reused after the
// flush that sends that response. So nothing may use it after Frontend.finish.
type operation struct {
	requestState
	// memory has the request if that is a read, commit or validation, and what a read needs besides. It may be nil.
	memory *wire.Arena

	// These keep their capacity from one request to the next.
	calls        []call        // of group
	itemBuffers  [][]byte      // the shards' responses to a read, from buffer.Get
	cachedWrites []cachedWrite // of a commit
	versions     []uint64      // of response
	clock        []byte        //

	// These call the methods with the same names for this operation. They are created only once.
	finish, finishCommit, finishValidation, sendValidation func(*wire.Response)
}

// requestState is the part of an operation that starts empty.
type requestState struct {
	session                *session
	requestID              uint64
	bytes                  int
	startedAt              time.Duration
	expiresAt              time.Duration // of group; 0: never
	cost                   time.Duration // as estimated before it runs
	priority               priority
	isCommit, isValidation bool
	isRead                 bool
	isUpdate               bool // a commit, or a read before one
	isSearch               bool // a scan, a traversal or a query, whose cost is known only afterwards
	isWatchLoad            bool
	isCall                 bool
	functionHash           uint64 // of a call's function name
	isBulkWrite            bool   // a foreground commit whose latency does not limit background work
	hasWait                bool   // see wire.Response
	contention             affinity.Contention
	lock                   *advisoryLock // that the request is made under, or nil
	// moves is set for a commit of automatic placement, which has no client and has not been admitted.
	moves *affinity.Batch
	joins []affinity.Join // of a client's commit
	// moveLocks is set for a commit with group changes, until it succeeds.
	moveLocks *moveLocks
	// knownCatalogVersion is that of the wire.IndexedPrefixes with which the client has built its commit.
	knownCatalogVersion uint64
	// schemasVersion is that of the schemas which the commit has passed.
	schemasVersion uint64

	// hiddenKeys are the conditional keys whose reads guardRequest has taken out of a refresh.
	hiddenKeys []string

	// group is that of a read, or of the one validation that a request may need. A commit uses only its response.
	group      callGroup
	commit     pendingCommit
	validation pendingValidation
}

// getMemory returns op.memory, and creates that if necessary.
func (op *operation) getMemory() *wire.Arena {
	if op.memory == nil {
		op.memory = wire.GetArena()
	}
	return op.memory
}

// decodeItems decodes a copy of encoded into response, in the memory of op.
func (op *operation) decodeItems(encoded []byte, response *wire.ShardResponse) error {
	copied := buffer.Clone(encoded)
	op.itemBuffers = append(op.itemBuffers, copied)
	return op.getMemory().DecodeShardResponse(copied, response)
}

func (op *operation) reset() {
	for _, data := range op.itemBuffers {
		buffer.Put(data)
	}
	op.memory.Release()
	op.requestState, op.memory = requestState{}, nil
	op.calls, op.itemBuffers = resetList(op.calls), resetList(op.itemBuffers)
	op.cachedWrites, op.versions = resetList(op.cachedWrites), resetList(op.versions)
}

// resetList erases list, and returns an empty one that reuses its memory unless that is large.
func resetList[T any](list []T) []T {
	const maxKeptBytes = 4 << 10
	var element T
	if clear(list); cap(list)*int(unsafe.Sizeof(element)) > maxKeptBytes {
		return nil
	}
	return list[:0]
}

// operationPool reuses operations.
type operationPool struct {
	free     freelist.List[operation]
	finished []*operation // since the last flush
}

// retire makes op available after the next flush.
func (p *operationPool) retire(op *operation) { p.finished = append(p.finished, op) }

// recycle follows a flush of the links and the sessions.
func (p *operationPool) recycle() {
	for _, op := range p.finished {
		op.reset()
		p.free.Put(op)
	}
	clear(p.finished)
	p.finished = p.finished[:0]
}

// newOperation returns an empty operation of s.
func (h *Frontend) newOperation(s *session) *operation {
	op := h.operations.free.Get()
	if op.session = s; op.finish == nil {
		h.bindContinuations(op)
	}
	return op
}

func (h *Frontend) bindContinuations(op *operation) {
	op.finish = func(response *wire.Response) { h.finish(op, response) }
	op.finishCommit = func(response *wire.Response) { h.commits.finishCommit(op, response) }
	op.finishValidation = func(response *wire.Response) { h.reads.finishValidation(op, response) }
	op.sendValidation = func(response *wire.Response) { h.reads.sendValidation(op, h.reads.hideRefresh(op, response)) }
}
