#!/usr/bin/env bash
# Times the pages of a file in bench/fan-outs/ from one pool of connections, which also makes the file's change.
# Usage: bench/time-fan-outs.sh URL FILE create|run|saturate
#   create    runs the file
#   run       reads RATE pages a second, and makes CHANGES changes a second, each followed by a read with its token
#   saturate  reads each page alone, as fast as possible
set -euo pipefail

url=${1:?give a URL} file=${2:?give a file} action=${3:?give create, run or saturate}
: "${DURATION:=20}" "${CLIENTS:=20}" "${RATE:=2000}" "${CHANGES:=10}"
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
pgbench=(pgbench "$url" --no-vacuum --protocol prepared --time "$DURATION" --client "$CLIENTS" --jobs 4)

change=$(sed -n 's/^-- change: //p' "$file")
names=()
scripts=()
while read -r name max_key query; do
  names+=("$name" "$name after a change")
  printf '%s\n' "\\set key random(1, $max_key)" "$query" >"$directory/$name"
  printf '%s\n' "\\set key random(1, $max_key)" "$change" "$query" >"$directory/$name-changed"
  scripts+=(--file "$directory/$name@$RATE" --file "$directory/$name-changed@$CHANGES")
done < <(sed -n 's/^-- page: //p' "$file")

# Prints the latencies of the logged transactions that satisfy $2, an awk condition on the index of their script.
print_latencies() {
  awk "{ script = \$4 } $2 { print \$3 }" "$directory"/log* | sort -n |
    awk -v name="$1" '{ latencies[NR] = $1 / 1000 }
      END {
        if (NR) printf "%s: n %d, p50 %.1f, p99 %.1f, max %.1f ms\n", name, NR, latencies[int(NR / 2) + 1],
          latencies[int(NR * 0.99) + 1], latencies[NR]
      }'
}

case $action in
create)
  psql "$url" --quiet --set ON_ERROR_STOP=1 --file "$file"
  ;;
run)
  # The latency counts from the scheduled start, so it includes the wait for a connection.
  status=0
  "${pgbench[@]}" --rate "$((RATE + CHANGES))" "${scripts[@]}" --log --log-prefix "$directory/log" >/dev/null || status=$?
  for index in "${!names[@]}"; do
    print_latencies "${names[index]}" "script == $index"
  done
  # One page has too few reads after a change for a 99th percentile.
  print_latencies "all pages" "script % 2 == 0"
  print_latencies "all pages after a change" "script % 2 == 1"
  exit "$status"
  ;;
saturate)
  for ((index = 0; index < ${#names[@]}; index += 2)); do
    "${pgbench[@]}" --file "$directory/${names[index]}" | awk -v name="${names[index]}" '/^tps/ { printf "%s: %d/s\n", name, $3 }'
  done
  ;;
*)
  echo "unknown action $action: give create, run or saturate" >&2
  exit 2
  ;;
esac
