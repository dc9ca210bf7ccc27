#!/usr/bin/env bash
# Rewrites a data set of constant size on a local cluster, and prints each node's disk and memory use every 30 s.
# Usage: testing/soak/run.sh DATA_DIRECTORY [SECONDS [TRANSACTIONS_PER_SECOND [PORT]]]. Needs pgbench and curl.
set -euo pipefail

root=$(cd "$(dirname "$0")/../.." && pwd)
lockstep=$root/bin/lockstep
data_directory=${1:?DATA_DIRECTORY is missing}
duration_seconds=${2:-3600}
rate=${3:-1500}
port=${4:-5433}

# Prints the sum, in MiB, of the metrics of node $1 whose lines match $2.
sum_metrics() {
  curl --silent --noproxy '*' "http://127.0.0.1:$((port + 6 + $1))/metrics" |
    awk -v pattern="^$2" '$0 ~ pattern { sum += $NF } END { printf "%d", sum / 1048576 }'
}

print_sample() {
  for node in 0 1 2; do
    local disk_mib resident_kib
    disk_mib=$(du -sm "$data_directory/node-$node" 2>/dev/null | cut -f1 || true)
    resident_kib=$(ps -o rss= -p "$(cat "$data_directory/node-$node.pid")")
    echo "$SECONDS,$node,$disk_mib,$(sum_metrics $node lockstep_wal_size_bytes),$((resident_kib / 1024)),$(
      sum_metrics $node jvm_gc_live_data_size_bytes),$(sum_metrics $node lockstep_view_memory_used_bytes)"
  done
}

"$lockstep" cluster start --data-dir "$data_directory" --port "$port" --node-memory 1g >&2
trap '"$lockstep" cluster stop --data-dir "$data_directory" >&2' EXIT
url=$(cat "$data_directory/url")
"$lockstep" bench load --url "${url:?the cluster has no URL}" --customers 4000 --best-seller-orders 10000 >&2

pgbench "$url" --no-vacuum --protocol=prepared --client=32 --rate="$rate" --time="$duration_seconds" --max-tries=10 \
  --define=customers=4000 --define=products=3000 --define=sellers=300 \
  --file="$root/testing/soak/replace_order.sql@2" --file="$root/bench/pgbench/price_change.sql@1" \
  --file="$root/bench/pgbench/order_history.sql@1" --file="$root/bench/pgbench/seller_dashboard.sql@1" >&2 &
load_pid=$!

SECONDS=0
echo seconds,node,disk_mib,log_mib,resident_mib,live_heap_mib,view_memory_mib
while kill -0 $load_pid 2>/dev/null; do
  print_sample
  sleep 30
done
wait $load_pid
"$lockstep" verify --url "$url" >&2
