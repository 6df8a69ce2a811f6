version: v2
inputs:
  - directory: .
    paths: [qgraph/wire]
plugins:
  - local: [go, tool, protoc-gen-go]
    out: ..
    opt: module=github.com/dalmoor-freight/qgraph
  - local: [go, tool, protoc-gen-go-vtproto]
    out: ..
    opt:
      - module=github.com/dalmoor-freight/qgraph
      - features=marshal+unmarshal_unsafe+size+clone+pool
      # The option makes decoding reuse the elements within a list's capacity, on which wire.Arena relies, and take
      # a nested message from its pool. No message is ever returned to one.
      - pool=github.com/dalmoor-freight/qgraph/internal/base/wire.Commit
      - pool=github.com/dalmoor-freight/qgraph/internal/base/wire.Part
      - pool=github.com/dalmoor-freight/qgraph/internal/base/wire.Prepare
      - pool=github.com/dalmoor-freight/qgraph/internal/base/wire.ReadRequest
      - pool=github.com/dalmoor-freight/qgraph/internal/base/wire.RequestBatch
      - pool=github.com/dalmoor-freight/qgraph/internal/base/wire.Response
      - pool=github.com/dalmoor-freight/qgraph/internal/base/wire.ShardResponse
      - pool=github.com/dalmoor-freight/qgraph/internal/base/wire.ValidateRequest
      - pool=github.com/dalmoor-freight/qgraph/internal/base/wire.Vote
