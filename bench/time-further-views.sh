#!/usr/bin/env bash
# Saturates a new local cluster with Nestmarket's mix and with writes alone, before and after adding 30 views over the same joins.
# Each of them is a tenth of one of the three pages. Usage: bench/time-further-views.sh LAUNCHER [OPTION OF cluster start]...
set -euo pipefail

launcher=${1:?give the path of bin/lockstep}
shift
: "${CUSTOMERS:=10000}" "${PRODUCTS:=300000}" "${SERVER_CPUS:=0-3}" "${CLIENT_CPUS:=4-7}" "${PORT:=5433}"
: "${WARMUP:=30}" "${DURATION:=15}"
directory=$(mktemp -d)
trap '"$launcher" cluster stop --data-dir "$directory" >/dev/null; rm -rf "$directory"' EXIT

run_client() {
  taskset -c "$CLIENT_CPUS" "$launcher" bench "$@" --customers "$CUSTOMERS" --products "$PRODUCTS"
}

# Prints the rates of the mix after a warm-up of $2 seconds, the rate of writes alone, and the memory of the views.
measure_rates() {
  local options=(run --route --threads 3 --connections 12 --depth 64 --skip-verify --duration "$DURATION")
  run_client "${options[@]}" --warmup "$2" --output "$directory/mix.json" >/dev/null
  run_client "${options[@]}" --warmup 3 --reads-per-write 0 --output "$directory/writes.json" >/dev/null
  printf '%s: %d reads/s in the mix, %d writes/s alone, %d MB of views on node 0\n' "$1" \
    "$(jq '.total.reads_per_second | floor' "$directory/mix.json")" \
    "$(jq '.total.writes_per_second | floor' "$directory/writes.json")" "$(get_view_megabytes)"
}

get_view_megabytes() {
  curl --silent "http://$(psql --tuples-only --no-align --command 'SELECT http_address FROM lockstep.nodes WHERE node_id = 0')/metrics" |
    awk '/^lockstep_view_memory_used_bytes/ { printf "%d", $2 / 1e6 }'
}

# Prints ten views of $1 by ranges of its leading key $2, which is at most $3. $4 are further index keys.
print_views() {
  local tenth
  for tenth in {0..9}; do
    echo "CREATE MATERIALIZED VIEW $1_$tenth AS SELECT * FROM $1 WHERE $2 > $(($3 * tenth / 10)) AND $2 <= $(($3 * (tenth + 1) / 10));"
    echo "CREATE INDEX ON $1_$tenth ($2${4:-});"
  done
}

taskset -c "$SERVER_CPUS" "$launcher" cluster start --data-dir "$directory" --port "$PORT" --read-consistency session "$@" >/dev/null
# shellcheck source=/dev/null
. "$directory/env"
run_client load --best-seller-orders 0 >/dev/null
measure_rates "6 views" "$WARMUP"
start_seconds=$SECONDS
{
  print_views order_history customer_id "$CUSTOMERS" ", order_id DESC"
  print_views seller_dashboard seller_id "$(psql --tuples-only --no-align --command 'SELECT count(*) FROM sellers')" ", order_id DESC"
  print_views product_page product_id "$PRODUCTS"
} | psql --quiet --set ON_ERROR_STOP=1 --single-transaction --file -
echo "creating 30 views: $((SECONDS - start_seconds)) s"
measure_rates "36 views" 5
[[ -z ${VERIFY:-} ]] || "$launcher" verify
