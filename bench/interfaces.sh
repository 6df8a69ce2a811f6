#!/bin/bash
# Times each interface of the checkout in the current directory, which may be of an earlier release, on five local servers.
# To compare two, run it in each in turn. The step "typescript" needs `npm ci` in clients/typescript.
# Usage: interfaces.sh [calls] [typescript] [positions] [bulk]. PORT is the first of ten ports, and ROWS the size of the large inputs.
set -euo pipefail
port=${PORT:-7400} rows=${ROWS:-500000} directory=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null; wait; rm -r "$directory"' EXIT
go build -o "$directory" ./cmd/qgraph
export PATH=$directory:$PATH QGRAPH_ADDRESS=$(seq -s, -f '127.0.0.1:%g' "$port" 2 $((port + 8)))

restart_cluster() {
  stop_cluster
  qgraph dev --servers 5 --server-memory 4GiB --base-port "$port" --data-dir "$directory/data" >"$directory/dev.log" 2>&1 &
  until grep -qs ^ready "$directory/dev.log"; do kill -0 $! && sleep 0.1; done
  sleep 1
}

stop_cluster() {
  [[ -z $(jobs -p) ]] || { kill $(jobs -p) && wait; }
  rm -rf "$directory/data" "$directory/dev.log"
}

time_command() {
  local start=$EPOCHREALTIME
  qgraph "${@:2}" >"$directory/command.log" 2>&1 || { cat "$directory/command.log" && exit 1; }
  awk "BEGIN { printf \"$1 %.2f s\n\", $EPOCHREALTIME - $start }"
}

# A linked input has a depot and 9 trucks for 90 shipments.
print_rows() {
  awk -v kind="$1" -v count="$2" 'BEGIN { for (i = 0; i < count; i++) {
    depot = int(i / 100); type = i % 100 == 0 ? "depot" : i % 100 < 10 ? "truck" : "shipment"; reference = ""
    if (kind == "linked" && type == "truck") reference = sprintf(",\"ref:depot\":\"depot/%d\"", 100 * depot)
    if (kind == "linked" && type == "shipment") reference = sprintf(",\"ref:truck\":\"truck/%d\"", 100 * depot + 1 + i % 9)
    printf "{\"key\":\"%s/%d\",\"note\":\"%0180d\"%s}\n", type, i, rand() * 1e9, reference } }'
}

for step in ${@:-calls typescript positions bulk}; do
  case $step in
    calls) go test ./internal/server/gateway -run '^$' -bench 'Interfaces/tls=false' -benchtime 0.4s | awk '/p50-ms/ { sub(".*false/", "", $1); sub("-[0-9]+$", "", $1); print $1, $5, "ms" }' ;;
    typescript) (cd clients/typescript && npm run --silent bench) | awk '{ print $1, $2, "ms" }' ;;
    positions)
      go build -o "$directory/positions" "$(dirname "$0")/positions/main.go"
      restart_cluster
      for shape in "1 1" "256 1" "1 1000" "4 1000" "16 1000"; do positions -address "$QGRAPH_ADDRESS" -workers "${shape% *}" -batch "${shape#* }"; done
      ;;
    bulk)
      for input in plain/1000 "plain/$rows" linked/1000 "linked/$rows"; do
        print_rows "${input%/*}" "${input#*/}" >"$directory/rows.jsonl"
        restart_cluster
        time_command "import/$input" import "$directory/rows.jsonl"
        time_command "backup/$input" backup "$directory/backup"
        restart_cluster
        time_command "restore/$input" restore "$directory/backup"
      done
      if qgraph import --help | grep -e --no-placement >/dev/null; then
        restart_cluster
        time_command "import/unplaced/$rows" import --no-placement "$directory/rows.jsonl"
      fi
      ;;
    *) echo "unknown step $step" >&2 && exit 2 ;;
  esac
  stop_cluster
done
