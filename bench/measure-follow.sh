#!/usr/bin/env bash
# Follows a PostgreSQL that runs the saturated benchmark, with the benchmark's views in Lockstep, and prints the follower's lag.
# Usage: [VARIABLE=value ...] bench/measure-follow.sh
set -euo pipefail

# One run for each of these mixes. The first is the benchmark's, and the second has only writes.
: "${READS_PER_WRITE:=13.33 0}" "${DURATION:=60}"
# shellcheck source=bench/follow-setup.sh
source "$(dirname "$0")/follow-setup.sh"

SECONDS=0
start_follower
echo "copied in $SECONDS s"
create_views

for mix in $READS_PER_WRITE; do
  echo "== $mix reads per write"
  : >"$data/follow.log"
  run_benchmark --reads-per-write "$mix" --duration "$DURATION" | grep 'reads/s'
  grep -ao '[0-9]* transactions/s.*' "$data/follow.log"
done
SECONDS=0
run_client follow compare
echo "compared in $SECONDS s"
