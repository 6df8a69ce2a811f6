#!/usr/bin/env bash
# Usage: run.sh QGRAPH RANGERIGHTS [FLAG...]
# Runs five processes of RANGERIGHTS, with 30,000 live lists together, on five new servers of the binary QGRAPH.
set -euo pipefail
qgraph=$1 rangerights=$2 port=${PORT:-7400} directory=$(mktemp -d)
shift 2
"$qgraph" dev --tls --servers 5 --shards 128 --base-port "$port" --data-dir "$directory" >"$directory/output" 2>&1 &
cluster=$!
trap 'kill $cluster; wait $cluster; rm -rf "$directory"' EXIT
until grep -q ^ready "$directory/output"; do kill -0 $cluster && sleep 0.2; done
addresses=$(seq -s, -f 127.0.0.1:%g "$port" 2 $((port + 8))) clients=()
for number in 0 1 2 3 4; do
  "$rangerights" -address "$addresses" -certs "$directory/certs" -first-depot $((4000 * number)) "$@" &
  clients+=($!)
done
most=0
while kill -0 "${clients[@]}" 2>/dev/null; do
  count=$(for offset in 1 3 5 7 9; do
    curl -s --cacert "$directory/certs/ca.pem" --cert "$directory/certs/client-admin.pem" "https://127.0.0.1:$((port + offset))/metrics" || true
  done | awk '$1 == "qgraph_watches" { sum += $2 } END { print sum + 0 }')
  most=$((count > most ? count : most))
  sleep 2
done
status=0
for client in "${clients[@]}"; do wait "$client" || status=1; done
echo "most watches at once: $most"
exit $status
