package gateway

import (
	"crypto/sha256"
	"encoding/base64"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	qgraphv1 "github.com/dalmoor-freight/qgraph/api/v1"
)

const requestDigestBytes = 18

// digestRequest identifies the conditions and operations of request, whichever protocol carried them.
// Idempotency records store the result, so it must not change between releases.
func digestRequest(request *qgraphv1.CommitRequest) string {
	hash := sha256.New()
	hashMessage := func(message proto.Message) {
		// A decoded message can be encoded, and writing to a hash does not fail.
		options := protodelim.MarshalOptions{MarshalOptions: proto.MarshalOptions{Deterministic: true}}
		_, _ = options.MarshalTo(hash, message)
	}
	hashMessage(&qgraphv1.CommitRequest{Conditions: request.Conditions})
	for _, operation := range request.Operations {
		if put := operation.GetPut(); put != nil { // value and value_bytes are two encodings of one content
			content := &qgraphv1.Put_ValueBytes{ValueBytes: getPutValue(put)}
			put = &qgraphv1.Put{Key: put.Key, Content: content, Refs: put.Refs}
			operation = &qgraphv1.Operation{Kind: &qgraphv1.Operation_Put{Put: put}}
		}
		hashMessage(operation)
	}
	return base64.RawURLEncoding.EncodeToString(hash.Sum(nil)[:requestDigestBytes])
}
