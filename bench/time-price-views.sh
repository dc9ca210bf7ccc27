#!/usr/bin/env bash
# Times the views of bench/fan-outs/nestmarket.sql beside the standard mix, on a local cluster that it starts and stops.
# Usage: [VARIABLE=value ...] bench/time-price-views.sh DATA_DIRECTORY SCENARIO...
#   load      loads Nestmarket and creates the views, which later calls use
#   pool      runs time-fan-outs.sh during the mix
#   bulk      reprices 100,000 products in one statement during the mix
#   reprice   times three repricings of the best seller, each until the sorted view shows it
#   burst     times ten repricings of the best seller together, until the sorted view shows the last
#   reads     reads each page alone, as fast as possible
#   saturate  runs the mix in a closed loop
#   create:NAME, run:NAME  pass bench/fan-outs/NAME.sql to time-fan-outs.sh, without the mix
set -euo pipefail

: "${SERVER_CPUS:=0,1,2,3,4,5}" "${CLIENT_CPUS:=6-9}" "${NODES:=3}" "${NODE_MEMORY:=12g}" "${PORT:=6400}"
: "${CUSTOMERS:=200000}" "${PRODUCTS:=150000}" "${MIX_RATE:=60000}" "${WARMUP:=25}" "${DURATION:=20}"
# JOIN_STRATEGY=flat creates the views without their layouts. LOCKSTEP names the bin/lockstep of the servers.
: "${JOIN_STRATEGY:=}" "${LOCKSTEP:=}"

bench=$(dirname "$(readlink -f "$0")")
lockstep=$bench/../bin/lockstep
data=${1:?give a data directory}
shift

run_client() { taskset -c "$CLIENT_CPUS" "$@"; }

run_sql() { run_client psql "$LOCKSTEP_URL" --quiet --tuples-only --no-align --set ON_ERROR_STOP=1 "${@/#/--command=}"; }

time_sql() {
  local start_micros=${EPOCHREALTIME/./}
  run_sql "SET lockstep.wait_timeout = '5min'" "${@:2}" >/dev/null
  echo "$1: $(((${EPOCHREALTIME/./} - start_micros) / 1000)) ms"
}

run_pages() { DURATION=$1 run_client "$bench/time-fan-outs.sh" "$LOCKSTEP_URL" "$bench/fan-outs/${3:-nestmarket}.sql" "$2"; }

run_mix() {
  run_client "$lockstep" bench run --customers "$CUSTOMERS" --products "$PRODUCTS" --seed "$RANDOM" --threads 3 \
    --read-batch-ms 1 --warmup "$WARMUP" --duration "$DURATION" --skip-verify "$@"
}

# A scenario must not measure the backlog of a restart or of the previous scenario.
wait_for_views() {
  local reads
  readarray -t reads < <(run_sql "SELECT format('SELECT FROM %I LIMIT 1', matviewname) FROM pg_matviews")
  run_sql "SET lockstep.wait_timeout = '5min'" "SET lockstep.read_consistency = 'latest'" "${reads[@]}" >/dev/null
}

load_data() {
  local option=
  [[ -z $JOIN_STRATEGY ]] || option=" WITH (join_strategy = '$JOIN_STRATEGY')"
  run_client "$lockstep" bench load --customers "$CUSTOMERS" --products "$PRODUCTS" --views-last >/dev/null
  sed -E "s/^(CREATE MATERIALIZED VIEW \w+)/\1$option/" \
    "$bench/fan-outs/nestmarket.sql" | psql "$LOCKSTEP_URL" --quiet --set ON_ERROR_STOP=1
}

read_sorted_page="SELECT * FROM seller_orders_by_price WHERE seller_id = 1 ORDER BY price_cents DESC, order_id DESC LIMIT 20"
reprice="UPDATE products SET price_cents = price_cents + 1, version = version + 1 WHERE product_id"

taskset -c "$SERVER_CPUS" "${LOCKSTEP:-$lockstep}" cluster start --data-dir "$data" --port "$PORT" --nodes "$NODES" \
  --node-memory "$NODE_MEMORY" --pin-cpus "$SERVER_CPUS" --read-consistency session >/dev/null
trap '"$lockstep" cluster stop --data-dir "$data" >/dev/null' EXIT
LOCKSTEP_URL=$(<"$data/url")
export LOCKSTEP_URL

# A run with errors does not prevent the later ones.
status=0
for scenario in "$@"; do
  wait_for_views
  echo "== $scenario"
  case $scenario in
  load) load_data ;;
  pool)
    run_mix --rate "$MIX_RATE" &
    run_pages "$WARMUP" run >/dev/null || status=1
    run_pages "$DURATION" run || status=1
    wait $! || status=1
    ;;
  bulk)
    run_mix --rate "$MIX_RATE" &
    sleep $((WARMUP + 4))
    time_sql statement "$reprice BETWEEN 2 AND 100001"
    time_sql "then the sorted view" "SET lockstep.read_consistency = 'latest'" "$read_sorted_page"
    wait $! || status=1
    ;;
  reprice) for _ in 1 2 3; do time_sql "repricing and read" "$reprice = 1" "$read_sorted_page"; done ;;
  burst)
    readarray -t burst < <(for _ in {1..10}; do printf '%s\n' "$reprice = 1" "SELECT pg_sleep(0.1)"; done)
    time_sql "ten repricings in a second, and a read" "${burst[@]}" "$read_sorted_page"
    ;;
  reads) run_pages 2 saturate ;;
  saturate) run_mix ;;
  create:* | run:*) run_pages "$DURATION" "${scenario%:*}" "${scenario#*:}" ;;
  *) echo "unknown scenario: $scenario" >&2 && exit 2 ;;
  esac
done
# Without a checkpoint, the next call would compute the large change again while it measures.
[[ ! $scenario =~ ^(bulk|reprice|burst)$ ]] || sleep 45
exit "$status"
