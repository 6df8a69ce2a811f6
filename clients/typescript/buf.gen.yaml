version: v2
clean: true
inputs:
  - directory: ../../proto
    paths: [../../proto/qgraph/wire/v1/client.proto]
plugins:
  - local: node_modules/.bin/protoc-gen-es
    out: src/generated
    include_imports: true
    opt: target=ts,import_extension=js
