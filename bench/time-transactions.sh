#!/usr/bin/env bash
# Times pipelined transactions of 1, 2 and 10 shard key values, with and without a hot row, on Lockstep or PostgreSQL.
# Usage: [DURATION=5] [CLIENTS=256] bench/time-transactions.sh URL. It replaces the tables bench_accounts and bench_stock.
set -euo pipefail

url=${1:?give a URL}
: "${DURATION:=5}" "${CLIENTS:=256}" "${ACCOUNTS:=1000000}"
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT

# PostgreSQL accepts and ignores this setting.
export PGOPTIONS='-c lockstep.atomicity=transaction'
psql "$url" --quiet --set ON_ERROR_STOP=1 <<SQL
SET client_min_messages = warning;
DROP TABLE IF EXISTS bench_accounts, bench_stock;
CREATE TABLE bench_accounts (id bigint PRIMARY KEY, balance bigint NOT NULL);
CREATE TABLE bench_stock (id bigint PRIMARY KEY, available bigint NOT NULL);
SET lockstep.atomicity = 'per_key';
INSERT INTO bench_accounts SELECT g, 0 FROM generate_series(1, $ACCOUNTS) g;
INSERT INTO bench_stock VALUES (1, 0);
SQL

# Writes a transaction that updates $1 accounts, in ascending order, and then the hot row if $2 is 1.
write_script() {
  local index
  for ((index = 0; index < $1; index++)); do
    echo "\\set id$index random($((ACCOUNTS * index / $1 + 1)), $((ACCOUNTS * (index + 1) / $1)))"
  done
  printf '%s\n' '\startpipeline' 'BEGIN;'
  for ((index = 0; index < $1; index++)); do
    echo "UPDATE bench_accounts SET balance = balance + 1 WHERE id = :id$index;"
  done
  (($2 == 0)) || echo 'UPDATE bench_stock SET available = available - 1 WHERE id = 1;'
  printf '%s\n' 'COMMIT;' '\endpipeline'
}

# Prints transactions per second, and the median and the 99th percentile of their latency.
run_pgbench() {
  rm -f "$directory"/log*
  pgbench "$url" --no-vacuum --protocol prepared --file "$directory/script.sql" --time "$DURATION" --max-tries 3 \
    --log --log-prefix "$directory/log" "$@" >"$directory/output" 2>&1 || { cat "$directory/output" >&2 && exit 1; }
  cat "$directory"/log* | awk '$3 ~ /^[0-9]+$/ { print $3 }' | sort -n | awk -v duration="$DURATION" '{ latencies[NR] = $1 / 1000 }
    END { printf "%d/s %.1f/%.1f ms", NR / duration, latencies[int(NR / 2) + 1], latencies[int(NR * 0.99) + 1] }'
}

echo "values hot | at 100/s | one client | $CLIENTS clients"
for shape in '1 0' '2 0' '10 0' '0 1' '1 1' '9 1'; do
  read -r account_count hot_count <<<"$shape"
  write_script "$account_count" "$hot_count" >"$directory/script.sql"
  run_pgbench --client "$CLIENTS" --jobs 8 >/dev/null
  echo "$((account_count + hot_count)) $hot_count | $(run_pgbench --client 8 --rate 100) | $(run_pgbench --client 1) |" \
    "$(run_pgbench --client "$CLIENTS" --jobs 8)"
done
