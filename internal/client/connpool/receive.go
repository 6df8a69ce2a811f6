package connpool

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// batchResponsesTag is the tag of wire.ResponseBatch.Responses.
const batchResponsesTag = 1<<3 | byte(protowire.BytesType)

// encodedResponse is an element of a wire.ResponseBatch. The goroutine that waits for it decodes it,
// so that the one reader does not limit a client with many cores.
type encodedResponse struct {
	id      uint64
	encoded []byte
	call    *call // nil if nobody waits
}

// splitBatch appends the responses in payload to responses, and decodes the other fields into batch,
// which does not point into payload.
func splitBatch(payload []byte, responses []encodedResponse, batch *wire.ResponseBatch) ([]encodedResponse, error) {
	for len(payload) > 0 && payload[0] == batchResponsesTag {
		encoded, rest, isValid := wire.CutLengthPrefixed(payload[1:])
		if !isValid || len(encoded) == 0 || encoded[0] != wire.ResponseIDTag {
			break
		}
		id, _ := binary.Uvarint(encoded[1:]) // a malformed ID is 0, which no call has
		responses, payload = append(responses, encodedResponse{id: id, encoded: encoded}), rest
	}
	hasViews := false // most batches have only numbers
	if wire.VisitFields(payload, func(protowire.Number, []byte) { hasViews = true }); hasViews {
		payload = bytes.Clone(payload)
	}
	*batch = wire.ResponseBatch{}
	err := batch.UnmarshalVTUnsafe(payload)
	for _, response := range batch.Responses { // only if the fields were not in ascending order
		responses = append(responses, encodedResponse{id: response.Id, encoded: wire.Encode(response)})
	}
	return responses, err
}

// receiveState is the part of a Connection that only HandleBatch uses.
type receiveState struct {
	received       wire.ResponseBatch
	responses      []encodedResponse
	listedServers  []uint32      // the unresponsive servers of the last batch
	batchStartedAt time.Duration // when a part of the next batch first arrived, or 0
}

// HandleBatch takes an encoded wire.ResponseBatch, and does not retain payload. After an error, the caller must close
// the stream.
func (c *Connection) HandleBatch(payload []byte) (err error) {
	if c.sessionServer.Cache == nil { // the dial was cancelled before HandleWelcome, and the stream is closing
		return nil
	}
	p, batch := c.pool, &c.received
	if c.responses, err = splitBatch(payload, c.responses[:0], batch); err != nil {
		return err
	}
	defer clear(c.responses)
	c.recordWholeBatch()
	if batch.Time != 0 && p.sessionServer.Load() == c {
		p.setClusterTime(batch.Time)
	}
	if len(batch.Addresses) > 0 && !c.IsDirect() {
		p.handleAddresses(c, batch)
	}
	if batch.AdvisedServer != nil {
		p.followAdvice(c, batch.AdvisedServer)
	}
	c.takeCalls(c.responses)
	c.reportHealth(batch)
	c.getCache().Invalidate(batch)
	for _, response := range c.responses {
		if waiting := response.call; waiting != nil {
			waiting.setResponse(response.encoded)
		}
	}
	for _, response := range c.responses {
		if response.call != nil {
			response.call.wakeCaller()
		}
	}
	p.environment.DeliverWatchFrames(batch)
	return nil
}

func (c *call) setResponse(encoded []byte) {
	c.response = c.buffer.Copy(encoded)
	if c.handleResponse != nil {
		if response, err := c.buffer.Decode(c.response); err == nil {
			c.handleResponse(response)
		}
	}
}

// reportHealth passes batch to the failure detector, unless it changes nothing there.
func (c *Connection) reportHealth(batch *wire.ResponseBatch) {
	var newlyListed []uint32
	for _, server := range batch.UnresponsiveServers {
		if !slices.Contains(c.listedServers, server) {
			newlyListed = append(newlyListed, server)
		}
	}
	c.listedServers = batch.UnresponsiveServers
	if len(newlyListed) > 0 || batch.IsUnhealthySessionServer || c.isUnhealthySessionServer.Load() || c.isProbed.Load() {
		c.pool.handleHealth(c, batch.IsUnhealthySessionServer, newlyListed)
	}
}

// getCache lets a direct connection invalidate the session server connection's cache.
func (c *Connection) getCache() *txn.Cache {
	if sessionServer := c.pool.sessionServer.Load(); c.IsDirect() && sessionServer != nil && sessionServer.sessionServer.ClusterID == c.sessionServer.ClusterID {
		return sessionServer.sessionServer.Cache
	}
	return c.sessionServer.Cache
}

// takeCalls removes the call of each response from c.pending, and stores it in the response.
func (c *Connection) takeCalls(responses []encodedResponse) {
	c.mutex.Lock()
	defer c.unlockAndSend()
	c.silentTicks = 0
	for i := range responses {
		responses[i].call = c.pending[responses[i].id]
		delete(c.pending, responses[i].id)
	}
	for i := range responses {
		if waiting := responses[i].call; waiting != nil {
			c.pendingBytes -= waiting.size
		}
	}
	c.isDue = c.isDelaying && c.isBatchDueLocked()
}
