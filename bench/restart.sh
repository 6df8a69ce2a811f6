#!/bin/bash
# Measures peak memory and restart time of five local servers. It loads a fleet, and then three times
# runs reassignments, kills every server and times their restart. Last, it checks the invariants.
#
# usage: bench/restart.sh MEMORY [flags of the load step, such as --fleet large]
# QGRAPH is the executable, BASE_PORT the first of ten ports, and DURATION the time of each run.
set -euo pipefail
memory=${1:?usage: bench/restart.sh MEMORY [flags of the load step]}
shift
qgraph=${QGRAPH:-qgraph}
base_port=${BASE_PORT:-7400}
ports=$(seq "$base_port" 2 $((base_port + 8)))
addresses=$(seq -s , -f 127.0.0.1:%g "$base_port" 2 $((base_port + 8)))
data_directory=$(mktemp -d)
pids=()

start_servers() {
  for port in $ports; do
    "$qgraph" server --name "s$port" --listen "127.0.0.1:$port" --http-listen "127.0.0.1:$((port + 1))" \
      --data-dir "$data_directory/$port" --memory "$memory" --cpus 2 --log-level error &
    pids+=($!)
  done
}

kill_servers() {
  kill -KILL "${pids[@]}"
  wait "${pids[@]}" 2>/dev/null || true
  pids=()
}

wait_until_ready() {
  for port in $ports; do
    timeout 120 sh -c "until curl -sfo /dev/null 127.0.0.1:$((port + 1))/healthz; do sleep 0.1; done"
  done
}

get_peak_mebibytes() {
  for pid in "${pids[@]}"; do awk '/^VmHWM/ { print int($2 / 1024) }' "/proc/$pid/status"; done | sort -n | tail -1
}

run_benchmark() { "$qgraph" bench reassign --address "$addresses" "$@"; }

trap 'kill_servers; rm -rf "$data_directory"' EXIT
start_servers
sleep 1
"$qgraph" init --address "$addresses"
run_benchmark --steps load "$@"
for _ in 1 2 3; do
  run_benchmark --steps run --concurrency 512 --duration "${DURATION:-20s}" "$@"
  echo "peak memory before the restart: $(get_peak_mebibytes) MiB"
  kill_servers
  started_at=$(date +%s%3N)
  start_servers
  wait_until_ready
  echo "restart: $(($(date +%s%3N) - started_at)) ms, peak memory $(get_peak_mebibytes) MiB"
done
echo "disk per server: $(($(du -sm "$data_directory" | cut -f1) / 5)) MiB"
run_benchmark --steps check "$@"
