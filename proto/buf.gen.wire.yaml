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
    # No pool is used: the option makes decoding reuse the elements within a list's capacity.
    opt: module=github.com/dalmoor-freight/qgraph,features=marshal+unmarshal+unmarshal_unsafe+size+clone+equal+pool,pool=github.com/dalmoor-freight/qgraph/internal/wire.Part,pool=github.com/dalmoor-freight/qgraph/internal/wire.Vote,pool=github.com/dalmoor-freight/qgraph/internal/wire.Prepare
