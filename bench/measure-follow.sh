#!/usr/bin/env bash
# Follows a PostgreSQL that runs the saturated benchmark, with the benchmark's views in Lockstep, and prints the follower's lag.
# Usage: [VARIABLE=value ...] bench/measure-follow.sh
set -euo pipefail

: "${SOURCE_CPUS:=0-5}" "${CLUSTER_CPUS:=6,7,8,9,10,11}" "${CLIENT_CPUS:=12-$(($(nproc) - 1))}" "${PORT:=6400}"
: "${CUSTOMERS:=200000}" "${BEST_SELLER_ORDERS:=3000000}" "${DURATION:=60}" "${NODE_MEMORY:=8g}" "${POSTGRES_BIN:=$(pg_config --bindir)}"
# One run for each of these mixes. The first is the benchmark's, and the second has only writes.
: "${READS_PER_WRITE:=13.33 0}"

root=$(dirname "$(dirname "$(readlink -f "$0")")")
lockstep=$root/bin/lockstep
data=$(mktemp -d)
follower_pid=
export LOCKSTEP_SOURCE_URL=postgresql://postgres@127.0.0.1:$((PORT + 20))/postgres LOCKSTEP_URL

run_as_postgres() {
  # PostgreSQL refuses to run as root.
  if ((EUID == 0)); then (cd / && runuser -u nobody -- "$@"); else "$@"; fi
}

run_client() { taskset -c "$CLIENT_CPUS" "$lockstep" "$@"; }

stop_servers() {
  [[ -z $follower_pid ]] || kill "$follower_pid" || true
  "$lockstep" cluster stop --data-dir "$data/cluster" >/dev/null || true
  run_as_postgres "$POSTGRES_BIN/pg_ctl" --pgdata "$data/postgres" --silent --mode immediate stop
  rm -rf "$data"
}
trap stop_servers EXIT

mkdir "$data/postgres"
((EUID != 0)) || { chmod o+x "$data" && chown nobody "$data/postgres"; }
run_as_postgres "$POSTGRES_BIN/initdb" --pgdata "$data/postgres" --username postgres --auth trust --locale C --encoding UTF8 >/dev/null
cat "$root/bench/postgresql.conf" >>"$data/postgres/postgresql.conf"
run_as_postgres taskset -c "$SOURCE_CPUS" "$POSTGRES_BIN/pg_ctl" --pgdata "$data/postgres" --silent --log "$data/postgres/log" \
  --options "-p $((PORT + 20)) -c wal_level=logical" start
taskset -c "$CLUSTER_CPUS" "$lockstep" cluster start --data-dir "$data/cluster" --port "$PORT" --node-memory "$NODE_MEMORY" \
  --pin-cpus "$CLUSTER_CPUS" >/dev/null
LOCKSTEP_URL=$(sed "s/:$PORT/&,127.0.0.1:$((PORT + 1)),127.0.0.1:$((PORT + 2))/" "$data/cluster/url")
run_client bench load --url "$LOCKSTEP_SOURCE_URL" --customers "$CUSTOMERS" --best-seller-orders "$BEST_SELLER_ORDERS" >/dev/null

# In PostgreSQL, triggers maintain these three as tables. Here they are views.
SECONDS=0
taskset -c "$CLIENT_CPUS" "$lockstep" follow --exclude-table product_ratings --exclude-table product_sales \
  --exclude-table seller_totals >"$data/follow.log" &
follower_pid=$!
until grep -q '^following' "$data/follow.log"; do
  kill -0 "$follower_pid"
  sleep 0.2
done
echo "copied in $SECONDS s"
sed -n '/^CREATE MATERIALIZED VIEW/,$p' "$root/bench/src/main/resources/nestmarket/schema.sql" | psql --quiet "$LOCKSTEP_URL"

for mix in $READS_PER_WRITE; do
  echo "== $mix reads per write"
  : >"$data/follow.log"
  run_client bench run --url "$LOCKSTEP_SOURCE_URL" --customers "$CUSTOMERS" --connections 12 --write-connections 24 --seed "$RANDOM" \
    --reads-per-write "$mix" --warmup 0 --duration "$DURATION" --skip-verify | grep 'reads/s'
  grep -ao '[0-9]* transactions/s.*' "$data/follow.log"
done
SECONDS=0
run_client follow compare
echo "compared in $SECONDS s"
