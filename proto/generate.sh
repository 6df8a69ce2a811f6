#!/bin/sh
# Regenerates the code for every schema in this directory.
set -eu
cd "$(dirname "$0")"
for template in buf.gen.*.yaml; do
  go run github.com/bufbuild/buf/cmd/buf@v1.75.0 generate --template "$template"
done
