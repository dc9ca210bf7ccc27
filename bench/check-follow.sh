#!/usr/bin/env bash
# Follows, compares and cuts over a PostgreSQL that runs the benchmark, while the follower, each node and the source are killed.
# Fails if a reader sees a part of a checkout, or if the two sides end with different rows.
# Usage: [VARIABLE=value ...] bench/check-follow.sh
set -euo pipefail

# shellcheck source=bench/follow-setup.sh
source "$(dirname "$0")/follow-setup.sh"

# A checkout inserts orders and adds them to its customer's totals. Both queries return whether those agree, and the count.
table_check="SELECT c = o, o[1] FROM (SELECT ARRAY[sum(order_count), sum(spent_cents)] FROM customers) c (c),
  (SELECT ARRAY[count(*), sum(paid_cents)] FROM orders) o (o)"
view_check="SELECT c.order_count = o.order_count AND spent_cents = paid_cents, o.order_count FROM customer_sums c, order_sums o"

repeat_benchmark() {
  until [[ -e $data/stop ]]; do run_benchmark --duration 20 &>/dev/null || true; done
}

# Appends the results of the query $1 to the file $2. A connection ends with its node.
repeat_query() {
  until [[ -e $data/stop ]]; do
    for _ in {1..50}; do echo "$1;"; done | psql --no-align --tuples-only "$LOCKSTEP_URL" >>"$data/$2" 2>>"$data/errors" || sleep 0.2
  done
}

# Waits until a reader has seen orders that the source does not have yet.
wait_for_new_orders() {
  local source_count deadline=$((SECONDS + 300))
  source_count=$(psql --no-align --tuples-only "$LOCKSTEP_SOURCE_URL" --command 'SELECT count(*) FROM orders')
  until tail -n 1 "$data/views" | awk -F '|' -v count="$source_count" '{ found = $2 > count } END { exit !found }'; do
    kill -0 "$follower_pid"
    ((SECONDS < deadline))
    sleep 0.2
  done
}

hash_tables() {
  for table in sellers products customers orders reviews; do
    PGTZ=UTC psql "$1" --command "COPY $table TO STDOUT" | sort | md5sum
  done
}

repeat_benchmark &
client_pids=($!)
start_follower
create_views
psql --quiet "$LOCKSTEP_URL" \
  --command 'CREATE MATERIALIZED VIEW customer_sums AS SELECT sum(order_count) AS order_count, sum(spent_cents) AS spent_cents FROM customers' \
  --command 'CREATE MATERIALIZED VIEW order_sums AS SELECT count(*) AS order_count, sum(paid_cents) AS paid_cents FROM orders'
touch "$data/views"
repeat_query "$view_check" views &
client_pids+=($!)
repeat_query "$table_check" tables &
client_pids+=($!)

for node_id in 0 1 2; do
  wait_for_new_orders
  echo "killing the follower, node $node_id and the source in turn"
  kill -KILL "$follower_pid"
  start_follower
  wait_for_new_orders
  kill -KILL "$("$lockstep" cluster status --data-dir "$data/cluster" | awk -v id="$node_id" '$1 == id { print $3 }')"
  wait_for_new_orders
  start_nodes
  kill_source
  start_source
done
wait_for_new_orders
run_client follow compare
# The source's triggers and the excluded tables have no counterpart.
run_client follow cutover --skip-unsupported 2>/dev/null
wait "$follower_pid"
touch "$data/stop"
wait "${client_pids[@]}"

diff <(hash_tables "$LOCKSTEP_SOURCE_URL") <(hash_tables "$LOCKSTEP_URL")
cd "$data"
echo "Failed reads:"
grep -o 'ERROR: .*' errors | tr -d 0-9 | sort | uniq -c || true
awk -F '|' 'NF > 1 { counts[FILENAME]++; partial += $1 != "t" }
  END { print counts["views"] " reads of views and " counts["tables"] " of tables; " partial " saw a part of a transaction"; exit partial > 0 }' views tables
