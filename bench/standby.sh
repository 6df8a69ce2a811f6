#!/usr/bin/env bash
# Measures a standby's lag under `qgraph bench regional`, then kills the primary under that load and times the promotion.
# usage: bench/standby.sh QGRAPH_BINARY [FLAG of qgraph bench]...
set -euo pipefail
qgraph=$(realpath "$1")
shift
: "${RATE:=40000}" "${SECONDS_OF_LOAD:=20}" "${BASE_PORT:=7400}" "${PRIMARY_SERVERS:=6}" "${STANDBY_SERVERS:=9}" "${INDEXED:=}"
# The primary is only the source of the load. With replicas, one machine lacks the cores for that rate.
: "${PRIMARY_FAULT_TOLERANCE:=0}"
: "${PRIMARY_CORES:=0-7}" "${STANDBY_CORES:=8-17}" "${FOLLOWER_CORES:=18-20}" "${DRIVER_CORES:=21-31}"
directory=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null; wait; rm -rf "$directory"' EXIT

list_addresses() { seq -s, -f '127.0.0.1:%g' "$1" 2 $(($1 + 2 * $2 - 1)); }
start_cluster() {
  taskset -c "$3" "$qgraph" dev --servers "$5" --base-port "$2" --server-cpus 2 --server-memory 4GiB --fault-tolerance "$4" --data-dir "$directory/$1" >"$directory/$1.log" 2>&1 &
  until grep -q ^ready "$directory/$1.log"; do sleep 0.2; done
}
read_lag() { "$qgraph" status --json --address "$standby" | jq '.role.standby | select(.cursor != "") | .lag_seconds // empty'; }
sum_cpu_ticks() { for pid in "$@"; do cat "/proc/$pid/stat"; done | awk '{ ticks += $14 + $15 } END { print ticks }'; }
list_pids() { jq '.servers[].pid' "$directory/$1/cluster.json"; }
run_bench() { taskset -c "$DRIVER_CORES" "$qgraph" bench regional --groups --hot-uniform --clients 8 "$@"; }

primary=$(list_addresses "$BASE_PORT" "$PRIMARY_SERVERS") standby=$(list_addresses $((BASE_PORT + 100)) "$STANDBY_SERVERS")
start_cluster primary "$BASE_PORT" "$PRIMARY_CORES" "$PRIMARY_FAULT_TOLERANCE" "$PRIMARY_SERVERS"
start_cluster standby $((BASE_PORT + 100)) "$STANDBY_CORES" 2 "$STANDBY_SERVERS"
run_bench "$@" --address "$primary" --steps load >/dev/null 2>&1
[[ -z $INDEXED ]] || "$qgraph" index create referrers --prefix bench/ --field 'truck:ref' --address "$primary" >/dev/null 2>&1
"$qgraph" standby init --address "$standby" --primary "$primary" >/dev/null
started_at=$EPOCHREALTIME
taskset -c "$FOLLOWER_CORES" "$qgraph" standby follow --address "$standby" 2>"$directory/follower.log" &
follower=$!
until [[ -n $(read_lag) ]]; do sleep 0.2; done
echo "seeding: $(jq -n "$EPOCHREALTIME - $started_at") s"

run_bench "$@" --address "$primary" --steps run --rate "$RATE" --duration "${SECONDS_OF_LOAD}s" >"$directory/run.log" 2>&1 &
driver=$!
sleep 5
mapfile -t standby_pids < <(list_pids standby)
started_at=$EPOCHREALTIME follower_ticks=$(sum_cpu_ticks $follower) standby_ticks=$(sum_cpu_ticks "${standby_pids[@]}")
while kill -0 $driver 2>/dev/null; do read_lag && sleep 0.2; done >"$directory/lags"
grep -A1 'per second' "$directory/run.log"
jq -rs 'sort | "lag of \(length) samples: median \(.[length / 2 | floor]) s, maximum \(last) s"' "$directory/lags"
jq -rn --argjson ticks "$(getconf CLK_TCK)" "(($EPOCHREALTIME - $started_at) * \$ticks) as \$total |
  \"cores: follower \\(($(sum_cpu_ticks $follower) - $follower_ticks) / \$total), standby \\(($(sum_cpu_ticks "${standby_pids[@]}") - $standby_ticks) / \$total)\""

run_bench "$@" --address "$primary" --steps run --rate "$RATE" --duration 60s >/dev/null 2>&1 &
driver=$!
sleep 6
# shellcheck disable=SC2046 # one argument per pid
kill -KILL $follower $(list_pids primary) $(pgrep -P $driver)
started_at=$EPOCHREALTIME
"$qgraph" cluster promote --accept-loss --address "$standby" >/dev/null
"$qgraph" put first write --address "$primary,$standby"
echo "promotion and first commit: $(jq -n "$EPOCHREALTIME - $started_at") s"
run_bench "$@" --address "$standby" --steps check 2>&1 | tail -1
grep -v 'follows\|seeding' "$directory/follower.log" | head -3 || true
