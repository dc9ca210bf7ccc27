#!/usr/bin/env bash
# Times each client interface against Lockstep or PostgreSQL, loaded with Nestmarket. Needs psql, pgbench and Java 25.
# Usage: time-interfaces.sh URL_FILE CUSTOMER_COUNT SERVER_PID[,SERVER_PID...] [NAME_REGEX]
# Prints the name, operations per second, and the servers' CPU microseconds per operation.
set -euo pipefail
url=$(<"$1") customer_count=$2 server_pids=$3 name_regex=${4:-.}
: "${url:?$1 holds no URL}"
root=$(dirname "$(dirname "$(readlink -f "$0")")")
if [[ $url =~ ^([a-z]+://[^:@]+):([^@]+)(@.*)$ ]]; then
  export PGPASSWORD=${BASH_REMATCH[2]}
  url=${BASH_REMATCH[1]}${BASH_REMATCH[3]}
fi
export PGSSLMODE=disable
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT

run_sql() { PGOPTIONS='-c lockstep.atomicity=per_key -c client_min_messages=error' psql -XAtq -v ON_ERROR_STOP=1 "$url" "$@"; }

read_cpu_ticks() { "$root/bench/read-cpu-ticks.sh" "$server_pids"; }

# measure NAME COMMAND...: the command prints its number of operations.
measure() {
  [[ $1 =~ $name_regex ]] || return 0
  local start_ticks start_time operation_count end_time
  start_ticks=$(read_cpu_ticks) start_time=$EPOCHREALTIME
  operation_count=$("${@:2}")
  end_time=$EPOCHREALTIME
  sleep 0.2
  awk -v name="$1" "BEGIN { printf \"%-28s %10.0f %10.2f\\n\", name, $operation_count / ($end_time - $start_time),
    ($(read_cpu_ticks) - $start_ticks) * 1e6 / $(getconf CLK_TCK) / $operation_count }"
}

# run_script CONNECTION_COUNT PROTOCOL SCRIPT [PGBENCH_OPTION...]
run_script() {
  printf '\\set id random(1, %d)\n\\set n random(10000000000, 4000000000000000000)\n%b\n' "$customer_count" "$3" |
    pgbench -n -f - -c "$1" -j 4 -M "$2" -T "${SECONDS_PER_TEST:-4}" "${@:4}" "$url" |
    awk '/actually processed/ { print $NF }'
}

count_output_rows() { run_sql -c "$1" | tee "$work_directory/rows" | wc -l; }
copy_rows_in() {
  head -n "$1" "$work_directory/rows" | run_sql -c 'COPY timing_orders FROM STDIN' && echo $(($1 < order_count ? $1 : order_count))
}

# repeat_scan ROW_COUNT QUERY: prints the number of rows that three executions read.
repeat_scan() { run_sql -c "$2" -c "$2" -c "$2" >/dev/null && echo $((3 * $1)); }

# PostgreSQL does not maintain materialized views, so its exact form of the examples has plain views.
load_examples() {
  if [[ $(run_sql -c 'SELECT version()') == *Lockstep* ]]; then
    cat "$root"/examples/*/schema.sql "$root/bench/example-data.sql"
  else
    sed 's/MATERIALIZED //; /^CREATE INDEX/d' "$root"/examples/*/schema.sql "$root/bench/example-data.sql"
    echo 'CREATE INDEX ON issues (project_id, priority, number DESC) WHERE is_open; VACUUM ANALYZE;'
  fi | run_sql
}

[[ $(run_sql -c "SELECT count(*) FROM pg_class WHERE relname = 'postings'") == 1 ]] || load_examples
order_count=$(run_sql -c 'SELECT sum(order_count) FROM customers')
run_sql -c 'DROP TABLE IF EXISTS timing_events, timing_orders' \
  -c 'CREATE TABLE timing_events (id bigint, n bigint, PRIMARY KEY (id, n))' \
  -c 'CREATE TABLE timing_orders (customer_id bigint, order_id bigint, product_id bigint, seller_id bigint,
        quantity integer, paid_cents bigint, status text, ordered_at timestamptz, PRIMARY KEY (customer_id, order_id))'

page='SELECT * FROM order_history WHERE customer_id = :id ORDER BY order_id DESC LIMIT 20;'
insert='INSERT INTO timing_events VALUES (:id, :n);'
batch=$(for i in {1..100}; do printf 'INSERT INTO timing_events VALUES (:id, :n::bigint + %d);\\n' "$i"; done)
measure page-prepared run_script 8 prepared "$page"
measure page-unnamed run_script 8 extended "$page"
measure page-simple run_script 8 simple "$page"
if PGSSLMODE=require run_sql -c '' 2>/dev/null; then
  PGSSLMODE=require measure page-tls run_script 8 prepared "$page"
  PGSSLMODE=require measure connect-tls run_script 4 simple 'SELECT 1;' --connect
fi
measure page-filtered run_script 8 prepared "${page/ORDER/AND quantity > 1 ORDER}"
measure page-computed run_script 8 prepared "${page/\*/order_id, quantity * price_cents}"
measure page-read-only-block run_script 8 prepared "BEGIN READ ONLY;\n$page\nCOMMIT;"
PGOPTIONS='-c lockstep.read_consistency=session' measure page-session run_script 8 prepared "$page"
measure page-offset-2000 run_script 8 prepared \
  'SELECT * FROM seller_dashboard WHERE seller_id = 1 ORDER BY order_id DESC LIMIT 20 OFFSET 2000;'
measure page-keyset run_script 8 prepared \
  'SELECT * FROM seller_dashboard WHERE seller_id = 1 AND order_id < :id * 50 ORDER BY order_id DESC LIMIT 20;'
measure page-other-order run_script 8 prepared "${page/order_id DESC/paid_cents DESC}"
measure view-in-list run_script 8 prepared \
  'SELECT * FROM product_page WHERE product_id IN (:id / 2, :id / 3, :id / 5);'
measure example-open-issues run_script 8 prepared \
  'SELECT * FROM open_issues WHERE project_id = :id % 1000 ORDER BY priority, number DESC LIMIT 20;'
measure example-balances run_script 8 prepared \
  'SELECT * FROM usd_balances WHERE company_id = md5((:id % 1000)::text)::uuid ORDER BY account;'
measure view-aggregate run_script 8 prepared 'SELECT sum(price_cents) FROM order_history WHERE customer_id = :id;'
measure table-row run_script 8 prepared 'SELECT * FROM customers WHERE customer_id = :id;'
measure table-page run_script 8 prepared "${page/order_history/orders}"
measure table-in-list run_script 8 prepared 'SELECT * FROM customers WHERE customer_id IN (:id, :id + 1, :id + 2);'
measure table-join run_script 8 prepared \
  'SELECT name, order_id FROM customers JOIN orders USING (customer_id) WHERE customer_id = :id;'
measure table-aggregate run_script 8 prepared 'SELECT status, sum(paid_cents) FROM orders WHERE customer_id = :id GROUP BY 1;'
measure table-join-other-shards run_script 8 prepared \
  'SELECT name, score FROM reviews JOIN products USING (product_id) WHERE customer_id = :id;'
measure table-in-subquery run_script 8 prepared \
  'SELECT name FROM products WHERE product_id IN (SELECT product_id FROM reviews WHERE customer_id = :id);'
measure table-keyset run_script 8 prepared 'SELECT * FROM customers WHERE customer_id > :id ORDER BY 1 LIMIT 20;'
measure table-max-key run_script 8 prepared 'SELECT max(customer_id) FROM customers;'
measure small-table-scan run_script 8 prepared "SELECT count(*) FROM sellers WHERE name LIKE '%7';"
measure select-constant run_script 8 prepared 'SELECT 1;'
measure set-config run_script 8 prepared "SELECT set_config('lockstep.session', '', false);"
measure set-literal run_script 8 simple "SET app.request = ':n';"
measure connect run_script 4 simple 'SELECT 1;' --connect
measure insert-1-connection run_script 1 prepared "$insert"
measure insert-1-connection-1-key run_script 1 prepared "${insert/:id/1}"
measure insert-32-connections run_script 32 prepared "$insert"
measure insert-32-connections-1-key run_script 32 prepared "${insert/:id/:client_id}"
measure interactive-transaction run_script 32 prepared \
  "BEGIN;\nSELECT * FROM customers WHERE customer_id = :id FOR UPDATE;\n$insert\nCOMMIT;"
measure batch-of-100 run_script 4 prepared "\\\\startpipeline\n$batch\\\\endpipeline"
jdbc_batches=("$("$root/bin/find-jdk")/bin/java" -cp "$root/cli/target/lib/*" "$root/bench/JdbcBatches.java" "$url")
measure jdbc-batch-rows "${jdbc_batches[@]}" true
measure jdbc-transaction-rows "${jdbc_batches[@]}" false
measure table-scan-rows repeat_scan "$order_count" 'SELECT count(*) FROM orders WHERE quantity > 1'
measure table-group-rows repeat_scan "$order_count" 'SELECT seller_id, avg(paid_cents) FROM orders GROUP BY 1'
measure table-top-rows repeat_scan "$order_count" 'SELECT * FROM orders ORDER BY paid_cents DESC LIMIT 10'
measure table-join-rows repeat_scan "$order_count" \
  'SELECT sum(quantity * price_cents) FROM orders JOIN products USING (product_id)'
measure view-scan-rows repeat_scan "$order_count" 'SELECT sum(price_cents) FROM order_history WHERE quantity > 1'
measure view-export-rows count_output_rows 'COPY (SELECT * FROM order_history) TO STDOUT'
measure copy-out-rows count_output_rows 'COPY orders TO STDOUT'
measure copy-in-rows copy_rows_in 1000000
run_sql -c 'DROP TABLE timing_events, timing_orders'
