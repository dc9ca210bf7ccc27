"""Reads each acknowledged write through default pools. FreshPoolIT describes the arguments and the output."""

import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
from psycopg_pool import ConnectionPool

WORKER_COUNT = 10
READS_PER_WRITE = 5

first_id, min_read_count, stop_file = int(sys.argv[1]), int(sys.argv[2]), Path(sys.argv[3])
pools = [ConnectionPool(url, min_size=WORKER_COUNT, timeout=0.5, open=True) for url in sys.argv[4:]]


def run_worker(counter_id: int) -> tuple[int, int]:
    read_count = stale_count = version = 0
    while read_count * WORKER_COUNT < min_read_count or not stop_file.exists():
        version += 1
        try:
            with random.choice(pools).connection() as connection:
                connection.execute(
                    "UPDATE counters SET version = greatest(version, %s) WHERE id = %s", (version, counter_id)
                )
            for _ in range(READS_PER_WRITE):
                with random.choice(pools).connection() as connection:
                    rows = connection.execute("SELECT version FROM versions WHERE id = %s", [counter_id]).fetchall()
                read_count += 1
                stale_count += rows != [(version,)]
        except psycopg.OperationalError:
            time.sleep(0.02)
    return read_count, stale_count


with ThreadPoolExecutor(WORKER_COUNT) as executor:
    results = list(executor.map(run_worker, range(first_id, first_id + WORKER_COUNT)))
for pool in pools:
    pool.close()
print(f"{sum(stale for _, stale in results)} stale of {sum(reads for reads, _ in results)} reads")
