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
    # The option makes decoding reuse the elements within a list's capacity, and take a nested message
    # from its pool. No message is ever returned to one.
    opt: module=github.com/dalmoor-freight/qgraph,features=marshal+unmarshal_unsafe+size+clone+pool,pool=github.com/dalmoor-freight/qgraph/internal/base/wire.Part,pool=github.com/dalmoor-freight/qgraph/internal/base/wire.Vote,pool=github.com/dalmoor-freight/qgraph/internal/base/wire.Prepare,pool=github.com/dalmoor-freight/qgraph/internal/base/wire.Response
