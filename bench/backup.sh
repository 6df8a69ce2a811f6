#!/bin/bash
# Measures backups on five local servers.
#
#   continuous  runs reassignments at RATE, and adds one feature after another: the change feed, a continuous backup, two
#               indexes and a consumer. It prints the CPU per commit and the readers' highest lags, and how fast a
#               backup that was stopped catches up.
#   restore     restores a backup without indexes and one with two, three times with each of RESTORING_PROGRAMS.
#
# usage: bench/backup.sh continuous|restore [flags of `qgraph bench regional`, such as --fleet large --groups]
# QGRAPH is the executable, BASE_PORT the first of ten ports, and DURATION the seconds of each run.
# SERVER_CORES, DRIVER_CORES and TOOL_CORES are lists for taskset.
set -euo pipefail
export LC_ALL=C
mode=${1:?usage: bench/backup.sh continuous|restore [flags]}
shift
workload=(--hot-uniform "$@")
qgraph=${QGRAPH:-qgraph} base_port=${BASE_PORT:-7400} rate=${RATE:-40000} duration=${DURATION:-10} warm_up=2
server_cores=${SERVER_CORES:-0-19} driver_cores=${DRIVER_CORES:-20-27} tool_cores=${TOOL_CORES:-28-31}
address=--address=127.0.0.1:$base_port
work_directory=$(mktemp -d)
reader_pids=()
trap 'kill $(jobs -p) 2>/dev/null; wait; rm -rf "$work_directory"' EXIT

start_cluster() {
  rm -rf "$work_directory/data"
  : >"$work_directory/dev.log"
  taskset -c "$server_cores" "$qgraph" dev --servers 5 --server-cpus "${SERVER_CPUS:-4}" --server-memory 4GiB --base-port "$base_port" \
    --data-dir "$work_directory/data" >"$work_directory/dev.log" 2>&1 &
  cluster_pid=$!
  timeout 60 sh -c "until grep -q ^ready '$work_directory/dev.log'; do sleep 0.1; done"
}

run_driver() { taskset -c "$driver_cores" "$qgraph" bench regional "$address" "${workload[@]}" "$@" 2>/dev/null; }

# Each reassignment changes both fields.
create_indexes() {
  for field in truck updated; do "$qgraph" index create "$field" --prefix bench/shipment/ --field "$field" "$address" &>/dev/null; done
}

start_reader() {
  taskset -c "$tool_cores" "$qgraph" "$@" "$address" >"$work_directory/$1.out" 2>"$work_directory/$1.log" &
  reader_pids+=($!)
}

start_backup() { start_reader backup --continuous "$work_directory/archive"; }

# The names of the archive's files start with their last cursors.
measure_backlog() {
  local cursor started_at
  cursor=$("$qgraph" changes cursor "$address") started_at=$(date +%s%3N)
  start_backup
  until [[ $(ls "$work_directory/archive/changes" | tail -1) > $cursor ]]; do sleep 0.02; done
  echo "backlog: $((commit_count * 1000 / ($(date +%s%3N) - started_at))) txn/s, $(du -sm "$work_directory/archive/changes" | cut -f1) MiB"
}

get_reader_ticks() { for pid in "${reader_pids[@]}"; do awk '{ printf "%d ", $14 + $15 }' "/proc/$pid/stat"; done; }

measure_run() {
  local ticks_before report
  ticks_before=$(get_reader_ticks)
  while sleep 0.2; do "$qgraph" changes consumer list --json "$address" || true; done >"$work_directory/lags" 2>/dev/null &
  report=$(run_driver --steps run --rate "$rate" --warm-up "${warm_up}s" --duration "${duration}s") || true
  kill $!
  commit_count=$(awk -v seconds=$((duration + warm_up)) '$1 == "reassign" { print int($2 * seconds) }' <<<"$report")
  awk -v name="$1" '$1 == "reassign" { printf "%s: %d txn/s, p99 %s ms, %s misses", name, $2, $4, $9 }
    $1 == "per" && $2 == "commit:" { printf ", servers %s us", $9 }' <<<"$report"
  awk -v count="$commit_count" '{ for (i = 1; i <= NF / 2; i++) printf ", reader %.1f us", ($(i + NF / 2) - $i) * 10000 / count }' \
    <<<"$ticks_before $(get_reader_ticks)"
  sed -E 's/.*"lag_seconds":([^,]*),.*"name":"([a-z]*).*/\2 \1/' "$work_directory/lags" |
    awk '$2 > lags[$1] { lags[$1] = $2 } END { for (name in lags) printf ", lag of %s %.2f s", name, lags[name]; print "" }'
}

start_cluster
run_driver --steps load | grep ^load:
if [[ $mode == continuous ]]; then
  measure_run none
  start_backup
  timeout 120 sh -c "until grep -qs 'wrote a full backup' '$work_directory/backup.log'; do sleep 0.1; done"
  kill "${reader_pids[@]}"
  wait "${reader_pids[@]}"
  reader_pids=()
  measure_run feed
  measure_backlog
  measure_run backup
  create_indexes
  measure_run "backup, indexes"
  "$qgraph" changes consumer create billing --partitions 4 --after latest "$address" >/dev/null
  start_reader changes --consumer billing --follow
  measure_run "backup, indexes, consumer"
else
  "$qgraph" backup "$work_directory/plain" "$address" 2>/dev/null
  create_indexes
  "$qgraph" backup "$work_directory/indexed" "$address" 2>/dev/null
  for round in 1 2 3; do
    for file in plain indexed; do
      for qgraph in ${RESTORING_PROGRAMS:-$qgraph}; do
        kill "$cluster_pid"
        wait "$cluster_pid" || true
        start_cluster
        TIMEFORMAT="round $round, $file, $qgraph: %1R s, CPU %1U + %1S s"
        time taskset -c "$driver_cores,$tool_cores" "$qgraph" restore "$work_directory/$file" "$address" 2>"$work_directory/log" || cat "$work_directory/log"
      done
    done
  done
fi
