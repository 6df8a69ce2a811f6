#!/bin/bash
# Measures peak memory, restart time, cold reads and rebuild time of five local servers. It loads a fleet, and then
# several times runs reassignments, kills every server and times their restart. It then runs reassignments without the
# page cache, empties one server and times its rebuild. Last, it checks the invariants.
#
# usage: bench/restart.sh MEMORY [flags of the load step, such as --fleet large]
# QGRAPH is the executable, BASE_PORT the first of ten ports, CPUS the threads of each server, ROUNDS the number of
# restarts, and DURATION the time of each run.
set -euo pipefail
memory=${1:?usage: bench/restart.sh MEMORY [flags of the load step]}
shift
qgraph=${QGRAPH:-qgraph}
base_port=${BASE_PORT:-7400}
ports=$(seq "$base_port" 2 $((base_port + 8)))
addresses=$(seq -s , -f 127.0.0.1:%g "$base_port" 2 $((base_port + 8)))
data_directory=$(mktemp -d)
pids=()

start_server() {
  "$qgraph" server --name "s$1" --listen "127.0.0.1:$1" --http-listen "127.0.0.1:$(($1 + 1))" \
    --data-dir "$data_directory/$1" --memory "$memory" --cpus "${CPUS:-2}" --log-level error &
  pids+=($!)
}

start_servers() { for port in $ports; do start_server "$port"; done; }

kill_servers() {
  kill -KILL "${pids[@]}"
  wait "${pids[@]}" 2>/dev/null || true
  pids=()
}

wait_until_ready() {
  for port in $ports; do
    timeout 600 sh -c "until curl -sfo /dev/null 127.0.0.1:$((port + 1))/healthz; do sleep 0.1; done"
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
for _ in $(seq "${ROUNDS:-3}"); do
  run_benchmark --steps run --concurrency 512 --duration "${DURATION:-20s}" "$@"
  echo "peak memory before the restart: $(get_peak_mebibytes) MiB"
  kill_servers
  started_at=$(date +%s%3N)
  start_servers
  wait_until_ready
  echo "restart: $(($(date +%s%3N) - started_at)) ms, peak memory $(get_peak_mebibytes) MiB"
done
echo "disk per server: $(($(du -sm "$data_directory" | cut -f1) / 5)) MiB"
echo "cold reads, one transaction at a time:"
find "$data_directory" -name '*.sst' -exec dd if={} iflag=nocache count=0 status=none \; || true # compactions delete files meanwhile
run_benchmark --steps run --concurrency 1 --warm-up 0s --duration 3s --hot-fraction 0 "$@"
kill -KILL "${pids[-1]}"
wait "${pids[-1]}" 2>/dev/null || true
unset 'pids[-1]'
rm -rf "${data_directory:?}/$((base_port + 8))"
started_at=$(date +%s%3N)
start_server $((base_port + 8))
wait_until_ready
echo "rebuild: $(($(date +%s%3N) - started_at)) ms for $(du -sm "$data_directory/$((base_port + 8))" | cut -f1) MiB, peak memory $(get_peak_mebibytes) MiB"
run_benchmark --steps check "$@"
