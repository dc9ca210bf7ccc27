# shellcheck shell=bash
# Sourced by the scripts that follow PostgreSQL. It starts a source with the benchmark's data, and an empty cluster.

: "${SOURCE_CPUS:=0-5}" "${CLUSTER_CPUS:=6,7,8,9,10,11}" "${CLIENT_CPUS:=12-$(($(nproc) - 1))}" "${PORT:=6400}"
: "${CUSTOMERS:=200000}" "${BEST_SELLER_ORDERS:=3000000}" "${NODE_MEMORY:=8g}" "${POSTGRES_BIN:=$(pg_config --bindir)}"

root=$(dirname "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")")
lockstep=$root/bin/lockstep
data=$(mktemp -d)
export LOCKSTEP_SOURCE_URL=postgresql://postgres@127.0.0.1:$((PORT + 20))/postgres LOCKSTEP_URL

run_as_postgres() {
  # PostgreSQL refuses to run as root.
  if ((EUID == 0)); then (cd / && runuser -u nobody -- "$@"); else "$@"; fi
}

run_client() { taskset -c "$CLIENT_CPUS" "$lockstep" "$@"; }

start_source() {
  run_as_postgres taskset -c "$SOURCE_CPUS" "$POSTGRES_BIN/pg_ctl" --pgdata "$data/postgres" --silent --log "$data/postgres/log" \
    --options "-p $((PORT + 20)) -c wal_level=logical" start
}

kill_source() { run_as_postgres "$POSTGRES_BIN/pg_ctl" --pgdata "$data/postgres" --silent --mode immediate stop; }

start_nodes() {
  taskset -c "$CLUSTER_CPUS" "$lockstep" cluster start --data-dir "$data/cluster" --port "$PORT" --node-memory "$NODE_MEMORY" \
    --pin-cpus "$CLUSTER_CPUS" >/dev/null
}

# In PostgreSQL, triggers maintain the excluded three as tables. Here they are views.
start_follower() {
  : >"$data/follow.log"
  taskset -c "$CLIENT_CPUS" "$lockstep" follow --exclude-table product_ratings --exclude-table product_sales \
    --exclude-table seller_totals >>"$data/follow.log" &
  follower_pid=$!
  until grep -q '^following' "$data/follow.log"; do
    kill -0 "$follower_pid"
    sleep 0.2
  done
}

create_views() {
  sed -n '/^CREATE MATERIALIZED VIEW/,$p' "$root/bench/src/main/resources/nestmarket/schema.sql" | psql --quiet "$LOCKSTEP_URL"
}

# Saturates the source. The arguments are further options of the benchmark.
run_benchmark() {
  run_client bench run --url "$LOCKSTEP_SOURCE_URL" --customers "$CUSTOMERS" --connections 12 --write-connections 24 --seed "$RANDOM" \
    --warmup 0 --skip-verify "$@"
}

stop_servers() {
  jobs -p | xargs --no-run-if-empty kill || true
  "$lockstep" cluster stop --data-dir "$data/cluster" >/dev/null || true
  kill_source
  rm -rf "$data"
}
trap stop_servers EXIT

mkdir "$data/postgres"
((EUID != 0)) || { chmod o+x "$data" && chown nobody "$data/postgres"; }
run_as_postgres "$POSTGRES_BIN/initdb" --pgdata "$data/postgres" --username postgres --auth trust --locale C --encoding UTF8 >/dev/null
cat "$root/bench/postgresql.conf" >>"$data/postgres/postgresql.conf"
start_source
start_nodes
LOCKSTEP_URL=$(sed "s/:$PORT/&,127.0.0.1:$((PORT + 1)),127.0.0.1:$((PORT + 2))/" "$data/cluster/url")
run_client bench load --url "$LOCKSTEP_SOURCE_URL" --customers "$CUSTOMERS" --best-seller-orders "$BEST_SELLER_ORDERS" >/dev/null
