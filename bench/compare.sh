#!/usr/bin/env bash
# Measures Lockstep, PostgreSQL and Valkey in turn on the same cores. docs/performance.md describes the method.
# Usage: [VARIABLE=value ...] bench/compare.sh OUTPUT_DIRECTORY [capacity] [pgbench] [valkey]
set -euo pipefail

: "${SERVER_CPUS:=0,1,2,3,4,5}" "${CLIENT_CPUS:=8-$(($(nproc) - 1))}" "${CUSTOMERS:=200000}" "${BEST_SELLER_ORDERS:=3000000}"
: "${ROUNDS:=3}" "${WARMUP:=45}" "${DURATION:=20}" "${NODE_MEMORY:=24g}" "${PORT:=6400}" "${POSTGRES_BIN:=$(pg_config --bindir)}"
# BASELINE names the bin/lockstep of another checkout, whose saturated throughput is then measured too.
# DATA_DIRECTORY keeps the loaded data for a later invocation. By default the data is temporary.
: "${BASELINE:=}" "${DATA_DIRECTORY:=}"

root=$(dirname "$(dirname "$(readlink -f "$0")")")
lockstep=$root/bin/lockstep
output=${1:?give an output directory}
shift
suites=${*:-capacity pgbench valkey}
for suite in $suites; do
  [[ $suite =~ ^(capacity|pgbench|valkey)$ ]] || { echo "unknown suite: $suite" >&2 && exit 2; }
done
systems=(lockstep)
[[ -z $BASELINE ]] || systems+=(baseline)
[[ $suites == valkey ]] || systems+=(postgres)
data=$(readlink -m "${DATA_DIRECTORY:-$(mktemp -d)}")
running_system=
export PATH=$POSTGRES_BIN:$PATH LOCKSTEP_URL

run_as_postgres() {
  # PostgreSQL refuses to run as root.
  if ((EUID == 0)); then (cd / && runuser -u nobody -- "$@"); else "$@"; fi
}

run_client() { taskset -c "$CLIENT_CPUS" "$@"; }

start_lockstep() {
  taskset -c "$SERVER_CPUS" "$1" cluster start --data-dir "$data/$running_system" \
    --node-memory "$NODE_MEMORY" "${@:2}" >/dev/null
  LOCKSTEP_URL=$(<"$data/$running_system/url")
}

start_postgres() {
  if [[ ! -d $data/postgres ]]; then
    mkdir "$data/postgres"
    ((EUID != 0)) || { chmod o+x "$data" && chown nobody "$data/postgres"; }
    run_as_postgres "$POSTGRES_BIN/initdb" --pgdata "$data/postgres" --username postgres --auth trust --locale C \
      --encoding UTF8 >/dev/null
    cat "$root/bench/postgresql.conf" >>"$data/postgres/postgresql.conf"
  fi
  run_as_postgres taskset -c "$SERVER_CPUS" "$POSTGRES_BIN/pg_ctl" --pgdata "$data/postgres" --silent \
    --log "$data/postgres/log" --options "-p $((PORT + 20))" start
  LOCKSTEP_URL=postgresql://postgres@127.0.0.1:$((PORT + 20))/postgres
}

# Only one server runs at a time, so that none loses cores to the background work of another.
start_server() {
  running_system=$1
  case $1 in
  lockstep) start_lockstep "$lockstep" --port "$PORT" --pin-cpus "$SERVER_CPUS" ;;
  baseline) start_lockstep "$BASELINE" --port $((PORT + 10)) ;;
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
}

clean_up() {
  stop_server
  [[ -n $DATA_DIRECTORY ]] || rm -rf "$data"
}

load_data() {
  echo "== load $1"
  start_server "$1"
  run_client "$lockstep" bench load --customers "$CUSTOMERS" --best-seller-orders "$BEST_SELLER_ORDERS" --seed "$$"
  stop_server
  touch "$data/$1.loaded"
}

run_mix() {
  local connections=(--write-connections 768)
  [[ $running_system != postgres ]] || connections=(--connections 12 --write-connections 24)
  run_client "$lockstep" bench run --customers "$CUSTOMERS" --seed "$RANDOM" --threads 4 "${connections[@]}" "$@"
}

# PostgreSQL is sometimes faster without the batching of reads, so it runs both ways and its better result counts.
measure_capacity() {
  local batch_millis=(1) millis
  [[ $running_system != postgres ]] || batch_millis=(0 1)
  for millis in "${batch_millis[@]}"; do
    echo "== capacity $running_system, reads batched for $millis ms, round $1"
    run_mix --find-capacity --warmup 10 --duration "$DURATION" --read-batch-ms "$millis" \
      --output "$output/$running_system-${millis}ms-$1.json"
  done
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

measure_system() {
  start_server "$1"
  echo "== warm-up $1, round $2"
  run_mix --warmup 0 --duration "$WARMUP" --skip-verify | grep 'reads/s'
  if [[ $1 == baseline ]]; then
    echo "== saturated baseline, round $2"
    run_mix --warmup 10 --duration 10 --skip-verify | grep 'reads/s'
  else
    [[ $suites != *capacity* ]] || measure_capacity "$2"
    [[ $suites != *pgbench* ]] || measure_pgbench "$2"
    [[ $suites != *valkey* || $1 != lockstep ]] || measure_against_valkey "$2"
  fi
  stop_server
}

trap clean_up EXIT
mkdir -p "$output" "$data"
exec > >(tee "$output/results.txt")
for system in "${systems[@]}"; do
  [[ -e $data/$system.loaded ]] || load_data "$system"
done
for round in $(seq "$ROUNDS"); do
  for system in "${systems[@]}"; do
    measure_system "$system" "$round"
  done
done
