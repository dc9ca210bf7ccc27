#!/usr/bin/env bash
# Prints the CPU time of processes in clock ticks. It counts their children too, since PostgreSQL forks one per connection.
# Usage: read-cpu-ticks.sh PID[,PID...]
set -euo pipefail
for pid in ${1//,/ } $(pgrep -P "$1"); do cat "/proc/$pid/stat" 2>/dev/null || true; done |
  awk '{ ticks += $14 + $15 + $16 + $17 } END { print ticks }'
