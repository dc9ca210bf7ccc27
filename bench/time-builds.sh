#!/usr/bin/env bash
# Times a load and the rebuild of the two large views on a new local cluster, with the CPU time and disk writes of the nodes.
# Usage: bench/time-builds.sh LAUNCHER [OPTION OF bench load]...
set -euo pipefail

launcher=${1:?give the path of bin/lockstep}
shift
: "${CUSTOMERS:=200000}" "${NODES:=16}" "${NODE_MEMORY:=4g}" "${NODE_THREADS:=2}" "${PORT:=5433}"
directory=$(mktemp -d)
trap '"$launcher" cluster stop --data-dir "$directory" >/dev/null; rm -rf "$directory"' EXIT

# Prints the CPU seconds and the written megabytes of all nodes so far.
sum_usage() {
  local file pid
  for file in "$directory"/node-*.pid; do
    read -r pid _ <"$file" || true
    echo "$(cut -d' ' -f14,15 "/proc/$pid/stat") $(sed -n 's/^write_bytes: //p' "/proc/$pid/io")"
  done | awk -v ticks="$(getconf CLK_TCK)" '{ cpu += $1 + $2; bytes += $3 } END { printf "%d %d\n", cpu / ticks, bytes / 1e6 }'
}

time_step() {
  local name=$1 start_seconds=$EPOCHREALTIME start_usage
  shift
  start_usage=$(sum_usage)
  "$@"
  echo "$start_seconds $EPOCHREALTIME $start_usage $(sum_usage)" |
    awk -v name="$name" '{ printf "%s: %.1f s, %d CPU s, %d MB written\n", name, $2 - $1, $5 - $3, $6 - $4 }'
}

"$launcher" cluster start --data-dir "$directory" --port "$PORT" --nodes "$NODES" --node-memory "$NODE_MEMORY" \
  --node-threads "$NODE_THREADS" --projector-partitions "$((NODES / 2))" --view-partitions "$((NODES / 2))" \
  --view-replicas 2 --read-consistency session >/dev/null
# shellcheck source=/dev/null
. "$directory/env"
time_step load "$launcher" bench load --customers "$CUSTOMERS" --best-seller-orders 0 --connections "$NODES" "$@"
for view in order_history seller_dashboard; do
  time_step "$view" psql --quiet --command "REFRESH MATERIALIZED VIEW $view"
done
