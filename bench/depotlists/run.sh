#!/bin/bash
# Times per-depot lists on five local servers with TLS, from the root of the repository, after `npm run build` in clients/typescript.
# Usage: bench/depotlists/run.sh SHIPMENTS_PER_DEPOT. DEPOTS, LISTS, RATE, DURATION, SAMPLES, MEMORY and PORT override the defaults.
# PARTITIONS=16 builds the index without --partition-by. STEPS selects steps, and gives their order.
set -euo pipefail
depots=${DEPOTS:-20000} port=${PORT:-7400} directory=$(mktemp -d)
trap 'kill $(jobs -p); wait; rm -r "$directory"' EXIT
go build -o "$directory" ./cmd/qgraph
go -C bench build -o "$directory" ./depotlists
address=$(seq -s, -f '127.0.0.1:%g' "$port" 2 $((port + 8))) url=https://127.0.0.1:$((port + 1)) certs=$directory/data/certs
qgraph() { "$directory/qgraph" "$@" --address "$address" --tls-ca "$certs/ca.pem" --tls-cert "$certs/client-admin.pem"; }
depotlists() {
  "$directory/depotlists" -address "$address" -url "$url" -certs "$certs" -command "$directory/qgraph" -depots "$depots" -shipments "$shipments" \
    -samples "${SAMPLES:-21}" -rate "${RATE:-5000}" -duration "${DURATION:-10s}" "$@"
}
time_step() {
  local start=$SECONDS
  "${@:2}" >"$directory/step.log" 2>&1 || { cat "$directory/step.log"; exit 1; }
  echo "$1: $((SECONDS - start)) s"
}
import_input() { depotlists input | qgraph import --group-field depot; }
create_index() { qgraph index create "$@" --prefix shipment/; }
read_metrics() { curl -s --cacert "$certs/ca.pem" --cert "$certs/client-admin.pem" $(seq -f 'https://127.0.0.1:%g/metrics' $((port + 1)) 2 $((port + 9))); }
count_costs() {
  read_metrics >"$directory/metrics"
  "$@"
  read_metrics | awk '{ growth[$1] += FILENAME == "-" ? $2 : -$2 } END {
    printf "shards per commit: %.2f; server CPU: %.1f s\n",
      growth["qgraph_votes_applied_total"] / 5 / growth["qgraph_client_commits_total"], growth["process_cpu_seconds_total"] }' "$directory/metrics" -
}
shipments=$1 partitioning=${PARTITIONS:+--partitions=$PARTITIONS}

"$directory/qgraph" dev --tls --server-flag=--enable-profiling --servers 5 --base-port "$port" --server-memory "${MEMORY:-4GiB}" --data-dir "$directory/data" >"$directory/dev.log" &
until grep -q '^ready' "$directory/dev.log"; do kill -0 $!; sleep 0.2; done
for step in ${STEPS:-import board words deploy calls ranges writes schema writes commits lists}; do
  case $step in
    import) time_step import import_input ;;
    board) time_step "build of board" create_index board --field depot --field due --field weight "${partitioning:---partition-by=depot}" ;;
    words) time_step "build of words" create_index words --field 'words[]:nocase' ;;
    deploy) (cd bench && time_step deploy qgraph function deploy ./depotlists/functions) ;;
    schema) time_step "check of the schema" qgraph schema set shipment/ bench/depotlists/shipment.json ;;
    drop-schema) time_step "drop of the schema" qgraph schema drop shipment/ ;;
    calls | ranges | writes) echo "$step:" && depotlists "$step" ;;
    commits) count_costs depotlists -lists 0 lists ;;
    lists) count_costs depotlists -lists "${LISTS:-30000}" lists ;;
    *) echo "unknown step $step" >&2 && exit 2 ;;
  esac
done
