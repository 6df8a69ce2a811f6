#!/bin/bash
# Usage: bench/compare.sh [build | FLAGS of bench/compare]
# Builds qgraph, etcd and the driver, installs PostgreSQL from conda-forge unless POSTGRES_BIN names
# its programs, and compares the three. "build" stops before the comparison.
#   SERVER_CPUS  cores of the five members (default 0-15)
#   DRIVER_CPUS  cores of the driver (default 16-19)
#   TOOLS_DIR    where PostgreSQL is installed; as root, the user "nobody" must be able to read it
set -euo pipefail
cd "$(dirname "$0")"
postgres_prefix=${TOOLS_DIR:-${TMPDIR:-/tmp}/qgraph-bench-tools}/postgresql
postgres_bin=${POSTGRES_BIN:-$postgres_prefix/bin}

if [ -z "${POSTGRES_BIN:-}" ] && [ ! -x "$postgres_bin/postgres" ]; then
  micromamba create --yes --quiet --prefix "$postgres_prefix" --channel conda-forge postgresql=18 >&2
fi
go build -C .. -o bench/bin/ ./cmd/qgraph
go build -o bin/ ./compare ./etcd
[ "${1:-}" = build ] && exit

exec taskset --cpu-list "${DRIVER_CPUS:-16-19}" bin/compare -server-cpus "${SERVER_CPUS:-0-15}" \
  -qgraph "$PWD/bin/qgraph" -etcd "$PWD/bin/etcd" -postgres-bin "$postgres_bin" "$@"
