#!/usr/bin/env bash
# Rebuilds order_history under traffic on one node whose views exceed its memory, and prints what the traffic saw.
# Usage: bench/rebuild-under-load.sh LAUNCHER DIRECTORY [OPTION OF bench run]...
# The first call only loads DIRECTORY. Later calls run on a copy of it, and need the same PORT.
set -euo pipefail

launcher=${1:?give the path of bin/lockstep}
loaded_directory=${2:?give the directory for the loaded data}
: "${CUSTOMERS:=100000}" "${NODE_MEMORY:=2g}" "${RATE:=20000}" "${DURATION:=30}" "${PORT:=5433}"
: "${NODE_CPUS:=0,1}" "${CLIENT_CPUS:=2,3}"
directory=$(mktemp -d)
trap '"$launcher" cluster stop --data-dir "$directory" >/dev/null; rm -rf "$directory"' EXIT

start_node() {
  taskset -c "$NODE_CPUS" "$launcher" cluster start --data-dir "$directory" --port "$PORT" --nodes 1 --shards 8 \
    --node-memory "$1" --node-threads 2 --read-consistency session >/dev/null
  # shellcheck source=/dev/null
  . "$directory/env"
}

get_metric() {
  curl --silent "http://127.0.0.1:$((PORT + 2))/metrics" | awk -v name="$1" '$1 == name { print $2 }'
}

if [ ! -d "$loaded_directory" ]; then
  start_node 6g
  "$launcher" bench load --customers "$CUSTOMERS" --best-seller-orders 0 --views-last >/dev/null
  "$launcher" cluster stop --data-dir "$directory" >/dev/null
  cp -a "$directory" "$loaded_directory"
  exit
fi
cp -a "$loaded_directory/." "$directory"
start_node "$NODE_MEMORY"
(
  sleep 25
  start_seconds=$SECONDS start_read_count=$(get_metric lockstep_view_disk_reads_total)
  psql --quiet --command "REFRESH MATERIALIZED VIEW order_history"
  echo "rebuild: $((SECONDS - start_seconds)) s; disk reads from $start_read_count to $(get_metric lockstep_view_disk_reads_total)"
) &
taskset -c "$CLIENT_CPUS" "$launcher" bench run --rate "$RATE" --warmup 25 --duration "$DURATION" --threads 2 \
  --connections 8 --write-connections 256 --customers "$CUSTOMERS" --skip-verify "${@:3}" || true
wait
