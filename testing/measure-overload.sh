#!/usr/bin/env bash
# Finds the saturated rate of a local cluster, and then offers half of it, three times it, and half again, for 7 s each.
# Usage: testing/measure-overload.sh NEW_DIRECTORY PORT SERVER_CPUS CLIENT_CPUS [OPTION OF `lockstep bench run`...]
# The CPU lists are as for taskset. The reports are saturated.json and overload.json in NEW_DIRECTORY.
set -euo pipefail

lockstep=$(cd "$(dirname "$0")/.." && pwd)/bin/lockstep
mkdir "${1:?NEW_DIRECTORY is missing}"
output_directory=$(realpath "$1")
port=${2:?PORT is missing}
server_cpus=${3:?SERVER_CPUS is missing}
client_cpus=${4:?CLIENT_CPUS is missing}
shift 4
data_directory=$output_directory/cluster

run_benchmark() {
  taskset -c "$client_cpus" "$lockstep" bench "$@" --url "$url"
}

trap '"$lockstep" cluster stop --data-dir "$data_directory"' EXIT
taskset -c "$server_cpus" "$lockstep" cluster start --data-dir "$data_directory" --port "$port" --node-memory 6g --read-consistency session
url="postgresql://lockstep:$(cat "$data_directory/password")@127.0.0.1:$port,127.0.0.1:$((port + 1)),127.0.0.1:$((port + 2))/lockstep"
run_benchmark load --customers 10000 --best-seller-orders 10000
run_benchmark run --warmup 30 --duration 8 --threads 4 --connections 48 --depth 64 --write-connections 768 \
  --skip-verify --output "$output_directory/saturated.json" "$@" || true
rate=$(jq '.total.reads_per_second + .total.writes_per_second | floor' "$output_directory/saturated.json")
run_benchmark run --rate "$rate" --rate-steps 0.5,3,0.5,0.5 --warmup 5 --duration 28 --window 1 --threads 6 --connections 1200 --depth 80 \
  --write-connections 3000 --read-batch-ms 1 --skip-verify --output "$output_directory/overload.json" "$@" || true
jq --compact-output --slurpfile saturated "$output_directory/saturated.json" '
  $saturated[0].total as $capacity | .windows[7:14] as $step | {
    saturated_reads_per_second: ($capacity.reads_per_second | round),
    read_goodput_percent: (100 * ($step | map(.reads_per_second) | add / length) / $capacity.reads_per_second | round),
    write_goodput_percent: (100 * ($step | map(.writes_per_second) | add / length) / $capacity.writes_per_second | round),
    seconds_until_last_refusal: (.windows[14:] | (map(.error_counts | has("53000")) | rindex(true) // -1) + 1),
    error_counts: .total.error_counts,
    violation_count
  }' "$output_directory/overload.json"
