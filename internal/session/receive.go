package session

import (
	"bytes"
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/dalmoor-freight/qgraph/internal/prefetch"
	"github.com/dalmoor-freight/qgraph/internal/txn"
	"github.com/dalmoor-freight/qgraph/internal/wire"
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
	batch.Reset()
	err := batch.UnmarshalVTUnsafe(bytes.Clone(payload))
	for _, response := range batch.Responses { // only if the fields were not in ascending order
		responses = append(responses, encodedResponse{id: response.Id, encoded: wire.Encode(response)})
	}
	return responses, err
}

// receiveBatches runs until the connection closes, and then fails the pending calls.
func (c *connection) receiveBatches() {
	var responses []encodedResponse
	for batch := new(wire.ResponseBatch); ; clear(responses) {
		payload, err := c.conn.ReceivePayload()
		if err == nil {
			responses, err = splitBatch(payload, responses[:0], batch)
		}
		if err != nil {
			break
		}
		c.handleBatch(batch, responses)
	}
	c.conn.Close()
	c.session.removeConnection(c)
	if !c.isDirect {
		c.session.Engine.WakeWatchers()
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, waiting := range c.pending {
		waiting.done <- struct{}{}
	}
	c.pending = nil
}

func (c *connection) handleBatch(batch *wire.ResponseBatch, responses []encodedResponse) {
	if batch.Time != 0 && c.session.current.Load() == c {
		c.session.setClusterTime(batch.Time)
	}
	if c.isUnhealthyHome.Store(batch.IsUnhealthyHome); batch.IsUnhealthyHome {
		c.session.leaveUnhealthyHome(c)
	} else if len(batch.UnresponsiveServers) > 0 {
		c.session.handleUnresponsiveServers(c, batch.UnresponsiveServers)
	}
	c.takeCalls(responses)
	c.getCache().Invalidate(batch)
	for _, response := range responses {
		if waiting := response.call; waiting != nil {
			waiting.response = waiting.buffer.Copy(response.encoded)
		}
	}
	for _, response := range responses {
		if response.call != nil {
			response.call.done <- struct{}{}
		}
	}
	c.session.Engine.DeliverWatchFrames(batch)
}

// getCache lets a direct connection invalidate the home connection's cache.
func (c *connection) getCache() *txn.Cache {
	if home := c.session.current.Load(); c.isDirect && home != nil && home.home.ClusterID == c.home.ClusterID {
		return home.home.Cache
	}
	return c.home.Cache
}

// takeCalls removes the call of each response from c.pending, and stores it in the response.
func (c *connection) takeCalls(responses []encodedResponse) {
	c.mutex.Lock()
	defer c.unlockAndSend()
	c.silentTicks = 0
	if c.pingSentAt != 0 {
		c.roundTrip, c.pingSentAt = (3*c.roundTrip+c.session.GetMonotonicTime()-c.pingSentAt)/4, 0
	}
	for i := range responses {
		responses[i].call = c.pending[responses[i].id]
		delete(c.pending, responses[i].id)
		prefetch.Struct(responses[i].call)
	}
	for i := range responses {
		if waiting := responses[i].call; waiting != nil {
			c.pendingBytes -= waiting.size
			waiting.buffer.Prefetch()
			prefetch.Channel(waiting.done)
		}
	}
	c.isDue = c.isDelaying && c.isBatchDueLocked()
}
