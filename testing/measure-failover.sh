#!/usr/bin/env bash
# Starts a local cluster of three nodes, runs the benchmark through nodes 0 and 1, and gives node 2 a fault from second 3 on.
# Usage: testing/measure-failover.sh NEW_DIRECTORY PORT crash|pause|hung-disk|half-speed [OPTION OF `lockstep bench run`...]
# The report is NEW_DIRECTORY/report.json. LOCKSTEP names another launcher. hung-disk needs Linux and a C compiler.
set -euo pipefail

lockstep=${LOCKSTEP:-$(cd "$(dirname "$0")/.." && pwd)/bin/lockstep}
mkdir "${1:?NEW_DIRECTORY is missing}"
output_directory=$(realpath "$1")
port=${2:?PORT is missing}
fault=${3:?the fault is missing}
shift 3
data_directory=$output_directory/cluster
stall_marker=$output_directory/stalled
preloaded_library=
# The controller compares nodes only after their first minute.
warmup_seconds=${WARMUP_SECONDS:-50}
fault_seconds=12

case $fault in
crash | pause | half-speed) ;;
hung-disk)
  preloaded_library=$output_directory/stall.so
  cc -O2 -shared -fPIC -x c -o "$preloaded_library" - -ldl <<EOF
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
static int sync_after_stall(const char *name, int descriptor) {
  char link[64], path[4096] = {0};
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/node-2/"))
    while (access("$stall_marker", F_OK) == 0) usleep(5000);
  return ((int (*)(int))dlsym(RTLD_NEXT, name))(descriptor);
}
int fsync(int descriptor) { return sync_after_stall("fsync", descriptor); }
int fdatasync(int descriptor) { return sync_after_stall("fdatasync", descriptor); }
EOF
  ;;
*)
  echo "the fault must be crash, pause, hung-disk or half-speed, not $fault" >&2
  exit 2
  ;;
esac

trap '"$lockstep" cluster stop --data-dir "$data_directory"' EXIT
LD_PRELOAD=$preloaded_library "$lockstep" cluster start --data-dir "$data_directory" --port "$port" --node-memory 3g --read-consistency session
url="postgresql://lockstep:$(cat "$data_directory/password")@127.0.0.1:$port,127.0.0.1:$((port + 1))/lockstep"
node_pid=$(cat "$data_directory/node-2.pid")
"$lockstep" bench load --url "$url" --customers 5000 --best-seller-orders 10000

start_seconds=$(($(date +%s) + 5))
"$lockstep" bench run --url "$url" --start-at $start_seconds --warmup "$warmup_seconds" --duration $((3 + fault_seconds)) \
  --window 1 --output "$output_directory/report.json" "$@" &
benchmark_pid=$!
fault_start_seconds=$((start_seconds + warmup_seconds + 3))
while (($(date +%s) < fault_start_seconds)); do
  sleep 0.02
done
case $fault in
crash) kill -KILL "$node_pid" ;;
pause) kill -STOP "$node_pid" ;;
hung-disk) touch "$stall_marker" ;;
esac
while ((EPOCHSECONDS < fault_start_seconds + fault_seconds)); do
  [[ $fault != half-speed ]] || kill -STOP "$node_pid"
  sleep 0.05
  [[ $fault != half-speed ]] || kill -CONT "$node_pid"
  sleep 0.05
done
rm -f "$stall_marker"
[[ $fault != pause ]] || kill -CONT "$node_pid"
wait $benchmark_pid
