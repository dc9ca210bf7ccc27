#!/usr/bin/env bash
# Times pipelined transactions of 1, 2 and 10 shard key values, without and with a hot row, and inserts under each kind of constraint.
# Usage: [DURATION=5] [WARMUP=20] [CLIENTS=256] bench/time-transactions.sh URL [plain] [hot] [constraints]
# URL names Lockstep or PostgreSQL. The script replaces the tables whose names start with bench_.
set -euo pipefail

url=${1:?give a URL}
shift
suites=${*:-plain hot constraints}
: "${DURATION:=5}" "${WARMUP:=20}" "${CLIENTS:=256}" "${ACCOUNTS:=1000000}"
readonly MAX_ID=$((1 << 62))
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT

# PostgreSQL accepts and ignores this setting.
export PGOPTIONS='-c lockstep.atomicity=transaction'
psql "$url" --quiet --set ON_ERROR_STOP=1 <<SQL
SET client_min_messages = warning;
DROP TABLE IF EXISTS bench_none, bench_references, bench_unique, bench_accounts, bench_stock;
CREATE TABLE bench_accounts (id bigint PRIMARY KEY, balance bigint NOT NULL);
CREATE TABLE bench_stock (id bigint PRIMARY KEY, available bigint NOT NULL);
CREATE TABLE bench_none (id bigint PRIMARY KEY, value bigint NOT NULL);
CREATE TABLE bench_references (id bigint PRIMARY KEY, value bigint NOT NULL REFERENCES bench_accounts);
CREATE TABLE bench_unique (id bigint PRIMARY KEY, value bigint NOT NULL UNIQUE);
SET lockstep.atomicity = 'per_key';
INSERT INTO bench_accounts SELECT g, 0 FROM generate_series(1, $ACCOUNTS) g;
INSERT INTO bench_stock VALUES (1, 0);
SQL

# Writes a transaction that updates $1 accounts, in ascending order, and then the hot row if $2 is 1.
write_updates() {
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

# Writes an insert into the table bench_$1, whose value is at most $2.
write_insert() {
  printf '%s\n' "\\set id random(1, $MAX_ID)" "\\set value random(1, $2)" "INSERT INTO bench_$1 VALUES (:id, :value);"
}

# Prints transactions per second, and the median and the 99th percentile of their latency. The rate excludes the time to connect.
run_pgbench() {
  rm -f "$directory"/log*
  pgbench "$url" --no-vacuum --protocol prepared --time "$DURATION" --max-tries 3 \
    --log --log-prefix "$directory/log" "$@" >"$directory/output" 2>&1 || { cat "$directory/output" >&2 && exit 1; }
  cat "$directory"/log* | awk '$3 ~ /^[0-9]+$/ { print $3 }' | sort -n |
    awk -v rate="$(awk '$1 == "tps" { print $3 }' "$directory/output")" '{ latencies[NR] = $1 / 1000 }
      END { printf "%d/s %.2f/%.1f ms", rate, latencies[int(NR / 2) + 1], latencies[int(NR * 0.99) + 1] }'
}

mkdir "$directory/scripts"
for suite in $suites; do
  case $suite in
  plain) for count in 1 2 10; do write_updates "$count" 0 >"$directory/scripts/values-$(printf %02d "$count")"; done ;;
  hot) for count in 1 2 10; do write_updates $((count - 1)) 1 >"$directory/scripts/with-hot-row-$(printf %02d "$count")"; done ;;
  constraints)
    write_insert none "$MAX_ID" >"$directory/scripts/insert"
    write_insert references 10000 >"$directory/scripts/insert-references"
    write_insert unique "$MAX_ID" >"$directory/scripts/insert-unique"
    ;;
  *) echo "unknown suite: $suite" >&2 && exit 2 ;;
  esac
done

scripts=("$directory"/scripts/*)
run_pgbench "${scripts[@]/#/--file=}" --client "$CLIENTS" --jobs 4 --time "$WARMUP" >/dev/null
echo "transaction | one client | $CLIENTS clients"
for script in "${scripts[@]}"; do
  echo "${script##*/} | $(run_pgbench --file "$script" --client 1) | $(run_pgbench --file "$script" --client "$CLIENTS" --jobs 4)"
done
