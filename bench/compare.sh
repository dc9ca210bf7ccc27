#!/usr/bin/env bash
# Measures Lockstep, PostgreSQL and Valkey in turn on the same cores. docs/performance.md describes the method.
# Usage: [VARIABLE=value ...] bench/compare.sh OUTPUT_DIRECTORY [capacity] [pgbench] [valkey]
set -euo pipefail

: "${SERVER_CPUS:=0,1,2,3,4,5}" "${CLIENT_CPUS:=8-$(($(nproc) - 1))}" "${CUSTOMERS:=200000}" "${BEST_SELLER_ORDERS:=3000000}"
: "${ROUNDS:=3}" "${DURATION:=30}" "${NODE_MEMORY:=24g}" "${PORT:=6400}" "${POSTGRES_BIN:=$(pg_config --bindir)}"
: "${READ_BATCH_MS:=1}"
# BASELINE names the bin/lockstep of another checkout, which is then measured too.
: "${BASELINE:=}"

root=$(dirname "$(dirname "$(readlink -f "$0")")")
lockstep=$root/bin/lockstep
output=${1:?give an output directory}
shift
suites=${*:-capacity pgbench valkey}
data=$(mktemp -d)
declare -A urls
export PATH=$POSTGRES_BIN:$PATH

run_as_postgres() {
  # PostgreSQL refuses to run as root.
  if ((EUID == 0)); then (cd / && runuser -u nobody -- "$@"); else "$@"; fi
}

stop_servers() {
  for system in "${!urls[@]}"; do
    signal_server CONT "$system"
    if [[ $system == postgres ]]; then
      run_as_postgres "$POSTGRES_BIN/pg_ctl" --pgdata "$data/postgres" --silent --mode immediate stop
    else
      "$lockstep" cluster stop --data-dir "$data/$system"
    fi
  done
  rm -rf "$data"
}

signal_server() {
  if [[ $2 != postgres ]]; then
    cat "$data/$2"/node-*.pid | xargs kill "-$1" || true
  fi
}

# Pauses the other Lockstep clusters, whose background work would take cores from the system being measured.
select_server() {
  for other in "${!urls[@]}"; do
    if [[ $other == "$1" ]]; then signal_server CONT "$other"; else signal_server STOP "$other"; fi
  done
  [[ -z ${urls[postgres]:-} ]] || psql --quiet "${urls[postgres]}" --command CHECKPOINT
  export LOCKSTEP_URL=${urls[$1]:-}
  sleep 5
}

run_client() { taskset -c "$CLIENT_CPUS" "$@"; }

load_data() {
  echo "== load $1"
  LOCKSTEP_URL=${urls[$1]} run_client "$lockstep" bench load --customers "$CUSTOMERS" \
    --best-seller-orders "$BEST_SELLER_ORDERS" --seed "$$"
}

start_lockstep() {
  urls[$1]=
  taskset -c "$SERVER_CPUS" "$2" cluster start --data-dir "$data/$1" --port "$3" --node-memory "$NODE_MEMORY" \
    "${@:4}" >/dev/null
  urls[$1]=$(<"$data/$1/url")
  load_data "$1"
}

start_postgres() {
  mkdir "$data/postgres"
  ((EUID != 0)) || chown nobody "$data" "$data/postgres"
  run_as_postgres "$POSTGRES_BIN/initdb" --pgdata "$data/postgres" --username postgres --auth trust --locale C \
    --encoding UTF8 >/dev/null
  cat "$root/bench/postgresql.conf" >>"$data/postgres/postgresql.conf"
  run_as_postgres taskset -c "$SERVER_CPUS" "$POSTGRES_BIN/pg_ctl" --pgdata "$data/postgres" --silent \
    --log "$data/postgres/log" --options "-p $((PORT + 20))" start
  urls[postgres]=postgresql://postgres@127.0.0.1:$((PORT + 20))/postgres
  load_data postgres
}

measure_capacity() {
  for system in "${!urls[@]}"; do
    local connections=(--warmup 60 --threads 4 --write-connections 768)
    [[ $system != postgres ]] || connections=(--threads 4 --connections 12 --write-connections 24)
    select_server "$system"
    echo "== capacity $system, round $1"
    run_client "$lockstep" bench run --customers "$CUSTOMERS" --find-capacity --duration "$DURATION" --seed "$1" \
      --read-batch-ms "$READ_BATCH_MS" --output "$output/$system-$1.json" "${connections[@]}"
  done
}

# pgbench connects to one host, so each node gets a process with its share of the clients.
run_pgbench() {
  local url=${urls[$1]} node_count=3 port index
  [[ $1 != postgres ]] || node_count=1
  port=${url##*:}
  port=${port%/*}
  for ((index = 0; index < node_count; index++)); do
    run_client "$root/bench/run_pgbench_mix.sh" "${url%:*}:$((port + index))/${url##*/}" "$CUSTOMERS" \
      --client $(($2 / node_count)) --jobs 8 --time "$DURATION" &
  done | awk -v expected="$node_count" '/^tps/ { sum += $3; count++ } END { print count == expected ? "tps = " sum : "failed" }'
}

measure_pgbench() {
  for system in "${!urls[@]}"; do
    select_server "$system"
    for clients in 24 96 768; do
      echo "== pgbench $system, $clients clients, round $1: $(run_pgbench "$system" "$clients")"
    done
  done
}

measure_valkey() {
  local page_bytes valkey_pid
  select_server lockstep
  # A DataRow has 7 bytes of header and 4 for each of 12 columns; psql prints one separator for each column instead.
  page_bytes=$(($(psql "${urls[lockstep]}" --no-align --tuples-only --command \
    'SELECT * FROM order_history WHERE customer_id = 2 ORDER BY order_id DESC LIMIT 20' | wc -c) + 20 * (7 + 12 * 3)))
  for depth in 1 16; do
    echo "== order history lockstep, depth $depth, round $1: $(run_client "$lockstep" bench run \
      --customers "$CUSTOMERS" --only-page order_history --reads-per-write Infinity --depth "$depth" --threads 16 \
      --connections 384 --warmup 5 --duration 10 --skip-verify | grep 'reads/s')"
  done
  select_server valkey
  taskset -c "${SERVER_CPUS%%,*}" valkey-server --bind 127.0.0.1 --port $((PORT + 21)) --save '' >/dev/null &
  valkey_pid=$!
  sleep 1
  local benchmark=(run_client valkey-benchmark -p $((PORT + 21)) -r "$CUSTOMERS" -d "$page_bytes" -c 64 --threads 8 --csv)
  "${benchmark[@]}" -t set -P 16 -n $((CUSTOMERS * 10)) >/dev/null
  for depth in 1 16; do
    echo "== GET of $page_bytes bytes valkey on one core, depth $depth, round $1:" \
      "$("${benchmark[@]}" -t get -P "$depth" -n $((depth == 1 ? 1000000 : 5000000)) | tail -1 | cut -d '"' -f 4) reads/s"
  done
  kill "$valkey_pid"
}

trap stop_servers EXIT
mkdir -p "$output"
start_lockstep lockstep "$lockstep" "$PORT" --pin-cpus "$SERVER_CPUS"
[[ -z $BASELINE ]] || start_lockstep baseline "$BASELINE" $((PORT + 10))
[[ $suites == valkey ]] || start_postgres
for round in $(seq "$ROUNDS"); do
  for suite in $suites; do
    "measure_$suite" "$round"
  done
done | tee "$output/results.txt"
