#!/usr/bin/env bash
# Measures Lockstep, PostgreSQL and Valkey in turn on the same cores. docs/performance.md describes the method.
# Usage: [VARIABLE=value ...] bench/compare.sh OUTPUT_DIRECTORY [capacity] [pgbench] [valkey] [mixes] [soak] [restart]
set -euo pipefail

: "${SERVER_CPUS:=0,1,2,3,4,5}" "${CLIENT_CPUS:=8-$(($(nproc) - 1))}" "${CUSTOMERS:=200000}" "${BEST_SELLER_ORDERS:=3000000}"
: "${ROUNDS:=3}" "${WARMUP:=100}" "${DURATION:=20}" "${NODE_MEMORY:=24g}" "${PORT:=6400}" "${POSTGRES_BIN:=$(pg_config --bindir)}"
# A capacity counts once it has held for HOLD seconds. The soak sends SOAK_RATE operations per second.
: "${HOLD:=300}" "${CLIENT_THREADS:=8}" "${SOAK_MINUTES:=120}" "${SOAK_RATE:=200000}"
# PostgreSQL is sometimes faster without the batching of reads, so its capacity is measured both ways and the better counts.
# Valkey's values have PAGE_BYTES, the size of a full order history in the PostgreSQL protocol.
: "${POSTGRES_BATCH_MILLIS:=0 1}" "${PAGE_BYTES:=3250}"
# BASELINE names the bin/lockstep of another checkout, which is then measured too, with this checkout's client.
# START_OPTIONS go to both versions' "cluster start". The data is stored below TMPDIR.
: "${READ_CONSISTENCY:=session}" "${BASELINE:=}" "${SYSTEMS:=lockstep ${BASELINE:+baseline} postgres valkey}" "${START_OPTIONS=--pin-cpus $SERVER_CPUS}"

root=$(dirname "$(dirname "$(readlink -f "$0")")")
lockstep=$root/bin/lockstep
output=${1:?give an output directory}
shift
suites=${*:-capacity pgbench valkey mixes restart}
for suite in $suites; do
  [[ $suite =~ ^(capacity|pgbench|valkey|mixes|soak|restart)$ ]] || { echo "unknown suite: $suite" >&2 && exit 2; }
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
  server_pids=$("$1" cluster status --data-dir "$data/$running_system" | awk 'NR > 1 { print $3 }' | paste -sd ,)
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
  server_pids=$(head -1 "$data/postgres/postmaster.pid")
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
    server_pids=$!
    sleep 1
    ;;
  esac
}

stop_server() {
  case $running_system in
  lockstep | baseline) "$lockstep" cluster stop --data-dir "$data/$running_system" >/dev/null ;;
  postgres) run_as_postgres "$POSTGRES_BIN/pg_ctl" --pgdata "$data/postgres" --silent --timeout 300 stop ;;
  valkey) kill "$server_pids" && wait "$server_pids" ;;
  esac
  running_system=
}

# Prints the number of cores that the servers use during the next $1 seconds.
measure_cores() {
  local start_ticks
  start_ticks=$("$root/bench/read-cpu-ticks.sh" "$server_pids")
  sleep "$1"
  awk "BEGIN { print ($("$root/bench/read-cpu-ticks.sh" "$server_pids") - $start_ticks) / $(getconf CLK_TCK) / $1 }"
}

run_mix() {
  local connections=(--write-connections 768)
  [[ $running_system != postgres ]] || connections=(--connections 12 --write-connections 24)
  run_client "$lockstep" bench run --customers "$CUSTOMERS" --seed "$RANDOM" --threads "$CLIENT_THREADS" "${connections[@]}" "$@"
}

# measure_saturation NAME [CLIENT_OPTION...]: the CPU time per read includes that of the writes.
measure_saturation() {
  local start_time=$((EPOCHSECONDS + 3)) client_pid core_count
  run_mix --start-at "$start_time" --warmup 4 --duration "$DURATION" --skip-verify "${@:2}" >"$data/report" &
  client_pid=$!
  sleep $((start_time + 4 - EPOCHSECONDS))
  core_count=$(measure_cores $((DURATION - 1)))
  wait "$client_pid"
  awk -v name="$1" -v cores="$core_count" '/writes\/s/ {
    printf "== %s: %s; %.2f cores, %.1f us per read\n", name, $0, cores, cores * 1e6 / $1 }' "$data/report"
}

measure_mixes() {
  for reads_per_write in 4 100; do
    measure_saturation "$reads_per_write reads per write" --reads-per-write "$reads_per_write"
  done
}

measure_capacity() {
  local batch_millis=1 millis
  [[ $running_system != postgres ]] || batch_millis=$POSTGRES_BATCH_MILLIS
  measure_saturation saturated
  for millis in $batch_millis; do
    echo "== capacity, reads batched for $millis ms"
    run_mix --find-capacity --warmup 5 --duration "$HOLD" --read-batch-ms "$millis" \
      --output "$output/$running_system-${millis}ms-$1.json"
  done
}

measure_restart() {
  local system=$running_system start_seconds
  [[ $system != postgres ]] || return 0
  echo "== without traffic: $(measure_cores "$DURATION") cores"
  stop_server
  start_seconds=$SECONDS
  start_server "$system"
  echo "== restart: $((SECONDS - start_seconds)) s"
}

print_resource_usage() {
  echo "minute $1: $(psql "$LOCKSTEP_URL" -Atc 'SELECT sum(order_count) FROM seller_totals') orders," \
    "resident MiB $(ps -o rss= -p "$server_pids" | awk '{ print int($1 / 1024) }' | paste -sd ' ')," \
    "disk MiB $(du -sm "$data/$running_system"/node-*/ 2>/dev/null | cut -f 1 | paste -sd ' ')"
}

measure_soak() {
  local client_pid minute
  [[ $running_system == lockstep ]] || return 0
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
      "$CUSTOMERS" --client $(($1 / node_count)) --jobs $(((CLIENT_THREADS + node_count - 1) / node_count)) --time "$DURATION" &
  done | awk -v expected="$node_count" '/^tps/ { sum += $3; count++ } END { print count == expected ? "tps = " sum : "failed" }'
}

# Each system runs around its best connection count.
measure_pgbench() {
  local client_counts=(384 768 1536) client_count
  [[ $running_system != postgres ]] || client_counts=(12 24 96)
  for client_count in "${client_counts[@]}"; do
    echo "== pgbench, $client_count clients: $(run_pgbench "$client_count")"
  done
}

run_valkey_benchmark() {
  run_client valkey-benchmark -p $((PORT + 21)) -r "$CUSTOMERS" -d "$PAGE_BYTES" -c 64 --threads "$CLIENT_THREADS" --csv "$@"
}

measure_valkey() {
  local depth
  for depth in 1 16; do
    case $running_system in
    lockstep | baseline)
      measure_saturation "order history at depth $depth" --only-page order_history --reads-per-write Infinity \
        --depth "$depth" --connections $((depth == 1 ? 384 : 48))
      ;;
    valkey)
      ((depth > 1)) || run_valkey_benchmark -t set -P 16 -n $((CUSTOMERS * 10)) >/dev/null
      echo "== GET at depth $depth, on one core:" \
        "$(run_valkey_benchmark -t get -P "$depth" -n $((depth == 1 ? 1000000 : 4000000)) | tail -1 | cut -d '"' -f 4) reads/s"
      ;;
    esac
  done
}

# Every round loads new data, because a run adds more orders than the load did.
measure_system() {
  local start_seconds=$SECONDS suite
  start_server "$1"
  echo "== $1, round $2: started in $((SECONDS - start_seconds)) s"
  if [[ $1 == valkey ]]; then
    measure_valkey
  else
    run_client "$lockstep" bench load --customers "$CUSTOMERS" --best-seller-orders "$BEST_SELLER_ORDERS" --seed $(($$ + $2))
    run_mix --warmup 0 --duration "$WARMUP" --skip-verify >/dev/null
    for suite in $suites; do "measure_$suite" "$2"; done
  fi
  stop_server
  rm -rf "${data:?}"/*
}

trap 'stop_server && rm -rf "$data"' EXIT
mkdir -p "$output"
exec > >(tee "$output/results.txt")
[[ $suites != soak ]] || SYSTEMS=lockstep
[[ $suites == *valkey* ]] || SYSTEMS=${SYSTEMS/valkey/}
for round in $(seq "$ROUNDS"); do
  for system in $SYSTEMS; do
    measure_system "$system" "$round"
  done
done
