#!/usr/bin/env bash
# Measures Lockstep, PostgreSQL and Valkey in turn on the same cores. docs/performance.md describes the method.
# Usage: [VARIABLE=value ...] bench/compare.sh OUTPUT_DIRECTORY [capacity] [pgbench] [valkey] [soak]
set -euo pipefail

: "${SERVER_CPUS:=0,1,2,3,4,5}" "${CLIENT_CPUS:=8-$(($(nproc) - 1))}" "${CUSTOMERS:=200000}" "${BEST_SELLER_ORDERS:=3000000}"
: "${ROUNDS:=3}" "${WARMUP:=45}" "${DURATION:=20}" "${NODE_MEMORY:=24g}" "${PORT:=6400}" "${POSTGRES_BIN:=$(pg_config --bindir)}"
# A capacity counts once it has held for HOLD seconds. The soak sends SOAK_RATE operations per second.
: "${HOLD:=300}" "${CLIENT_THREADS:=8}" "${SOAK_MINUTES:=120}" "${SOAK_RATE:=200000}"
# BASELINE names the bin/lockstep of another checkout, which is then measured too, with this checkout's client.
# START_OPTIONS go to both versions' "cluster start". The data is stored below TMPDIR.
: "${READ_CONSISTENCY:=session}" "${BASELINE:=}" "${SYSTEMS:=lockstep ${BASELINE:+baseline} postgres}" "${START_OPTIONS=--pin-cpus $SERVER_CPUS}"

root=$(dirname "$(dirname "$(readlink -f "$0")")")
lockstep=$root/bin/lockstep
output=${1:?give an output directory}
shift
suites=${*:-capacity pgbench valkey}
for suite in $suites; do
  [[ $suite =~ ^(capacity|pgbench|valkey|soak)$ ]] || { echo "unknown suite: $suite" >&2 && exit 2; }
done
data=$(mktemp -d)
running_system=
export PATH=$POSTGRES_BIN:$PATH LOCKSTEP_URL

run_as_postgres() {
  # PostgreSQL refuses to run as root.
  if ((EUID == 0)); then (cd / && runuser -u nobody -- "$@"); else "$@"; fi
}

run_client() { taskset -c "$CLIENT_CPUS" "$@"; }

start_lockstep() {
  local options
  read -r -a options <<<"$START_OPTIONS"
  # Earlier releases have only 'session'.
  [[ $("$1" cluster start --help) != *--read-consistency* ]] || options+=(--read-consistency "$READ_CONSISTENCY")
  taskset -c "$SERVER_CPUS" "$1" cluster start --data-dir "$data/$running_system" --port "$PORT" \
    --node-memory "$NODE_MEMORY" "${options[@]}" >/dev/null
  LOCKSTEP_URL=$(<"$data/$running_system/url")
}

start_postgres() {
  mkdir "$data/postgres"
  ((EUID != 0)) || { chmod o+x "$data" && chown nobody "$data/postgres"; }
  run_as_postgres "$POSTGRES_BIN/initdb" --pgdata "$data/postgres" --username postgres --auth trust --locale C \
    --encoding UTF8 >/dev/null
  cat "$root/bench/postgresql.conf" >>"$data/postgres/postgresql.conf"
  run_as_postgres taskset -c "$SERVER_CPUS" "$POSTGRES_BIN/pg_ctl" --pgdata "$data/postgres" --silent \
    --log "$data/postgres/log" --options "-p $((PORT + 20))" start
  LOCKSTEP_URL=postgresql://postgres@127.0.0.1:$((PORT + 20))/postgres
}

# Only one server runs at a time, so that none loses cores to the background work of another.
start_server() {
  running_system=$1
  case $1 in
  lockstep) start_lockstep "$lockstep" ;;
  baseline) start_lockstep "$BASELINE" ;;
  postgres) start_postgres ;;
  valkey)
    taskset -c "${SERVER_CPUS%%,*}" valkey-server --bind 127.0.0.1 --port $((PORT + 21)) --save '' >/dev/null &
    valkey_pid=$!
    sleep 1
    ;;
  esac
}

stop_server() {
  case $running_system in
  lockstep | baseline) "$lockstep" cluster stop --data-dir "$data/$running_system" >/dev/null ;;
  postgres) run_as_postgres "$POSTGRES_BIN/pg_ctl" --pgdata "$data/postgres" --silent --timeout 300 stop ;;
  valkey) kill "$valkey_pid" && wait "$valkey_pid" ;;
  esac
  running_system=
  rm -rf "${data:?}"/*
}

run_mix() {
  local connections=(--write-connections 768)
  [[ $running_system != postgres ]] || connections=(--connections 12 --write-connections 24)
  run_client "$lockstep" bench run --customers "$CUSTOMERS" --seed "$RANDOM" --threads "$CLIENT_THREADS" "${connections[@]}" "$@"
}

# Lowers the rate in the report $1 by 8% at a time until it holds the limits. The other arguments are the client's.
hold_capacity() {
  local rate attempt
  rate=$(awk '/writes\/s/ { print $1 + $3 }' "$1.txt")
  for attempt in 1 2 3 4 5; do
    echo "== $rate operations/s for $HOLD s"
    run_mix --rate "$rate" --warmup 5 --duration "$HOLD" --output "$1-hold-$attempt.json" "${@:2}" | tee "$1.txt"
    if grep -q 'limits: held' "$1.txt"; then return; fi
    rate=$((rate * 92 / 100))
  done
}

# PostgreSQL is sometimes faster without the batching of reads, so it runs both ways and its better result counts.
measure_capacity() {
  local batch_millis=(1) millis report
  [[ $running_system != postgres ]] || batch_millis=(0 1)
  for millis in "${batch_millis[@]}"; do
    echo "== capacity $running_system, reads batched for $millis ms, round $1"
    report=$output/$running_system-${millis}ms-$1
    run_mix --find-capacity --warmup 10 --duration "$DURATION" --read-batch-ms "$millis" --skip-verify | tee "$report.txt"
    hold_capacity "$report" --read-batch-ms "$millis"
  done
}

print_resource_usage() {
  local process_ids
  process_ids=$("$lockstep" cluster status --data-dir "$data/lockstep" | awk 'NR > 1 { print $3 }' | paste -sd ,)
  echo "minute $1: $(psql "$LOCKSTEP_URL" -Atc 'SELECT sum(order_count) FROM seller_totals') orders," \
    "resident MiB $(ps -o rss= -p "$process_ids" | awk '{ print int($1 / 1024) }' | paste -sd ' ')," \
    "disk MiB $(du -sm "$data"/lockstep/node-*/ 2>/dev/null | cut -f 1 | paste -sd ' ')"
}

run_soak() {
  local client_pid minute
  echo "== soak, round $1"
  run_mix --rate "$SOAK_RATE" --warmup 0 --duration $((SOAK_MINUTES * 60)) --read-batch-ms 1 --output "$output/soak-$1.json" &
  client_pid=$!
  for ((minute = 0; minute < SOAK_MINUTES; minute++)); do
    sleep 60 &
    print_resource_usage "$minute"
    wait $!
  done
  wait "$client_pid"
}

# pgbench connects to one host, so each node gets a process with its share of the clients.
run_pgbench() {
  local node_count=3 port=${LOCKSTEP_URL##*:} index
  [[ $running_system != postgres ]] || node_count=1
  for ((index = 0; index < node_count; index++)); do
    run_client "$root/bench/run_pgbench_mix.sh" "${LOCKSTEP_URL%:*}:$((${port%/*} + index))/${LOCKSTEP_URL##*/}" \
      "$CUSTOMERS" --client $(($1 / node_count)) --jobs 8 --time "$DURATION" &
  done | awk -v expected="$node_count" '/^tps/ { sum += $3; count++ } END { print count == expected ? "tps = " sum : "failed" }'
}

# Each system runs around its best connection count.
measure_pgbench() {
  local client_counts=(768 1536 3072) client_count
  [[ $running_system != postgres ]] || client_counts=(12 24 96)
  for client_count in "${client_counts[@]}"; do
    echo "== pgbench $running_system, $client_count clients, round $1: $(run_pgbench "$client_count")"
  done
}

measure_against_valkey() {
  local page_bytes depth
  # A DataRow has 7 bytes of header and 4 for each of 12 columns; psql prints one separator for each column instead.
  page_bytes=$(($(psql "$LOCKSTEP_URL" --no-align --tuples-only --command \
    'SELECT * FROM order_history WHERE customer_id = 2 ORDER BY order_id DESC LIMIT 20' | wc -c) + 20 * (7 + 12 * 3)))
  for depth in 1 16; do
    echo "== order history lockstep, depth $depth, round $1: $(run_client "$lockstep" bench run \
      --customers "$CUSTOMERS" --only-page order_history --reads-per-write Infinity --depth "$depth" --threads 16 \
      --connections 384 --warmup 5 --duration 10 --skip-verify | grep 'reads/s')"
  done
  stop_server
  start_server valkey
  local benchmark=(run_client valkey-benchmark -p $((PORT + 21)) -r "$CUSTOMERS" -d "$page_bytes" -c 64 --threads 8 --csv)
  "${benchmark[@]}" -t set -P 16 -n $((CUSTOMERS * 10)) >/dev/null
  for depth in 1 16; do
    echo "== GET of $page_bytes bytes valkey on one core, depth $depth, round $1:" \
      "$("${benchmark[@]}" -t get -P "$depth" -n $((depth == 1 ? 1000000 : 5000000)) | tail -1 | cut -d '"' -f 4) reads/s"
  done
}

# Every round loads new data, because a run adds more orders than the load did.
measure_system() {
  start_server "$1"
  echo "== load $1, round $2"
  run_client "$lockstep" bench load --customers "$CUSTOMERS" --best-seller-orders "$BEST_SELLER_ORDERS" --seed $(($$ + $2))
  echo "== warm-up $1, round $2"
  run_mix --warmup 0 --duration "$WARMUP" --skip-verify | grep 'reads/s'
  [[ $suites != *capacity* ]] || measure_capacity "$2"
  [[ $suites != *pgbench* ]] || measure_pgbench "$2"
  if [[ $1 == lockstep ]]; then
    [[ $suites != *soak* ]] || run_soak "$2"
    [[ $suites != *valkey* ]] || measure_against_valkey "$2"
  fi
  stop_server
}

trap 'stop_server && rmdir "$data"' EXIT
mkdir -p "$output"
exec > >(tee "$output/results.txt")
[[ $suites =~ capacity|pgbench ]] || SYSTEMS=lockstep
for round in $(seq "$ROUNDS"); do
  for system in $SYSTEMS; do
    measure_system "$system" "$round"
  done
done
