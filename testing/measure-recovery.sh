#!/usr/bin/env bash
# Runs the benchmark on a running, loaded local cluster of three nodes, whose node 2 fails from second 10 to second 30.
# Usage: testing/measure-recovery.sh DATA_DIRECTORY crash|pause [OPTION OF `lockstep bench run`...]
set -euo pipefail

lockstep=$(cd "$(dirname "$0")/.." && pwd)/bin/lockstep
data_directory=${1:?DATA_DIRECTORY is missing}
fault=${2:?the fault is missing}
shift 2
password=$(cat "$data_directory/password")
port=$(sed -n 's/^port=//p' "$data_directory/cluster.properties")
node_pid=$(cat "$data_directory/node-2.pid")
hosts=127.0.0.1:${port:?},127.0.0.1:$((port + 1))

case $fault in
crash)
  hosts+=,127.0.0.1:$((port + 2))
  signal=KILL
  repair_command=("$lockstep" cluster start --data-dir "$data_directory")
  ;;
pause)
  # The benchmark has no socket timeout, so it sends the whole load through the other two nodes.
  signal=STOP
  repair_command=(kill -CONT "$node_pid")
  ;;
*)
  echo "the fault must be crash or pause, not $fault" >&2
  exit 2
  ;;
esac

warmup_seconds=${WARMUP_SECONDS:-60}
start_seconds=$(($(date +%s) + 20))

sleep_until_second() {
  while (($(date +%s) < start_seconds + warmup_seconds + $1)); do
    sleep 0.05
  done
}

"$lockstep" bench run --url "postgresql://lockstep:$password@$hosts/lockstep" --start-at $start_seconds \
  --warmup "$warmup_seconds" --duration 90 --window 1 "$@" &
benchmark_pid=$!
sleep_until_second 10
kill -$signal "$node_pid"
sleep_until_second 30
"${repair_command[@]}"
echo "Node 2 returned at second $(($(date +%s) - start_seconds - warmup_seconds))"
wait $benchmark_pid
