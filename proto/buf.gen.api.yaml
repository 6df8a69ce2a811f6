version: v2
inputs:
  - directory: .
    paths: [qgraph/v1]
plugins:
  - local: [go, tool, protoc-gen-go]
    out: ..
    opt: module=github.com/dalmoor-freight/qgraph
  - local: [go, tool, protoc-gen-connect-go]
    out: ..
    opt: module=github.com/dalmoor-freight/qgraph,package_suffix,simple
