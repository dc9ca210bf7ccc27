"""The tables that come from the samples of the servers."""

import math
import re
from collections import defaultdict
from collections.abc import Callable
from itertools import accumulate

from recordings import Event, Rates, Recording, compute_mean_millis
from schedule import Schedule
from tables import format_number, format_spread, print_table

# A name, and the Unix times of the start and the end.
Period = tuple[str, float, float]

WRITE_STAGES = ["round", "commit", "report", "cut"]
WRITE_STAGES += [f"{boundary}_{depth}" for depth in range(4) for boundary in ("input", "output")] + ["apply"]
OTHER_TIMERS = {
    "a read, in the gateway": "gateway_read_latency",
    "fsync": "wal_sync",
    "admission, if a write waits": "gateway_admission_wait_latency",
}
PEAKS = {"highest view lag": "view_lag_seconds", "highest loop delay": "loop_delay_seconds"}
SIZES = {
    "Disk in use": "disk_used_bytes",
    "Cached view blocks": "view_memory_used_bytes",
    "Cached projector state": "projector_cache_bytes",
}

# The least CPU time of a page read with its share of the writes, and of one order in a long job. See docs/measuring.md.
LEAST_MICROS_PER_READ = 4.4
LEAST_MICROS_PER_ORDER = {"load": 16, "verify": 4}
ORDERS_PER_CUSTOMER = 50

# A server has finished a job once it has used this share of its CPU time in that job.
FINISHED_CPU_SHARE = 0.95

COUNTERS = {
    "Fsyncs": "wal_sync_seconds_count",
    "Peer frames": "peer_sent_frames_total",
    "Peer bytes": "peer_sent_bytes_total",
    "Packets sent and received": "network.packets",
    "Bytes sent and received": "network.bytes",
    "Bytes written to disk": "disk.written_bytes",
    "Writes that wait for admission": "gateway_admission_waits_total",
    "Reference checks that ask a shard": "shard_reference_requests_total",
    "Projector state reads": "projector_cache_misses_total",
    "Those off the event loops": "projector_cache_read_aheads_total",
    "View block reads": "view_disk_reads_total",
}


def compute_all_rates(servers: list[Recording], period: Period) -> dict[str, Rates]:
    return {host.name: host.compute_rates(*period[1:]) for host in servers}


def sum_rates(rates_by_host: dict[str, Rates]) -> Rates:
    total: Rates = defaultdict(float)
    for rates in rates_by_host.values():
        for name, rate in rates.items():
            total[name] += rate
    return total


def print_columns(title: str, periods: list[Period], columns: list[dict[str, str]]) -> None:
    labels = [label for label in (columns[0] if columns else []) if any(column[label] for column in columns)]
    rows = [[label, *(column[label] for column in columns)] for label in labels]
    print_table(title, ["", *(name for name, _, _ in periods)], rows)


def format_p99_bound(rates: Rates, stage: str) -> str:
    pattern = rf'write_stage_seconds_bucket\{{stage="{stage}",le="(.+)"\}}'
    buckets = sorted((float(match[1]), rate) for name, rate in rates.items() if (match := re.fullmatch(pattern, name)))
    bound = next(bound for bound, rate in buckets if rate >= 0.99 * buckets[-1][1])
    return f", p99 < {1000 * bound:.0f}" if bound < math.inf else ", p99 > 1024"


def print_stages(periods: list[Period], servers: list[Recording]) -> None:
    def format_means(rates_by_host: dict[str, Rates], timer: str, labels: str = "") -> str:
        means = {name: compute_mean_millis(rates, timer, labels) for name, rates in rates_by_host.items()}
        return format_spread({name: mean for name, mean in means.items() if mean is not None})

    columns = []
    for period in periods:
        rates_by_host = compute_all_rates(servers, period)
        total = sum_rates(rates_by_host)
        column = {label: format_means(rates_by_host, timer) for label, timer in OTHER_TIMERS.items()}
        for stage in WRITE_STAGES:
            means = format_means(rates_by_host, "write_stage", f'{{stage="{stage}"}}')
            column[f"`{stage}`"] = means and means + format_p99_bound(total, stage)
        for label, gauge in PEAKS.items():
            column[label] = format_spread({host.name: 1000 * host.find_peak(gauge, *period[1:]) for host in servers})
        columns.append(column)
    print_columns("The mean time of each stage of a write, in ms: median; 90%; slowest server", periods, columns)


def print_cores(periods: list[Period], servers: list[Recording]) -> None:
    columns = []
    for period in periods:
        rates_by_host = compute_all_rates(servers, period)
        total = sum_rates(rates_by_host)

        def format_by_host(compute: Callable[[Rates, Recording], float]) -> str:
            return format_spread({host.name: compute(rates_by_host[host.name], host) for host in servers})

        def list_loop_rates(rates: Rates, prefix: str) -> list[float]:
            return [rate for name, rate in rates.items() if name.startswith(prefix)] or [0]

        process_cores = total["process.user"] + total["process.system"]
        busy_cores = sum(total[f"cpu.{state}"] for state in ("user", "nice", "system", "irq", "softirq"))
        stalled_cores = sum(rates_by_host[host.name]["stalled_seconds"] * host.core_count for host in servers)
        read_rate = total["gateway_reads_total"]
        has_traffic = read_rate > total["gateway_writes_total"] >= 1
        columns.append(
            {
                "Computing": format_number(total["process.user"]),
                "Sending and other kernel time of the nodes": format_number(total["process.system"]),
                "Other processes": format_number(max(0, busy_cores - process_cores)),
                "Waiting for the disk": format_number(total["cpu.iowait"]),
                "Stolen or stalled": format_number(total["cpu.steal"] + stalled_cores),
                "Idle": format_number(max(0, total["cpu.idle"] - stalled_cores)),
                "*Least for these reads*": f"*{read_rate * LEAST_MICROS_PER_READ / 1e6:.1f}*" if has_traffic else "",
                "Node CPU per read, us": format_number(1e6 * process_cores / read_rate) if has_traffic else "",
                "Cores of one node": format_by_host(lambda rates, _: rates["process.user"] + rates["process.system"]),
                "Its busiest loop": format_by_host(lambda rates, _: max(list_loop_rates(rates, "busy."))),
                "Its loops waiting for a core": format_by_host(
                    lambda rates, _: sum(list_loop_rates(rates, "runnable."))
                ),
                "Its stolen share": format_by_host(
                    lambda rates, host: rates["cpu.steal"] / host.core_count + rates["stalled_seconds"]
                ),
            }
        )
    print_columns("Server cores, in all or as median; 90%; largest", periods, columns)


def print_activity(periods: list[Period], servers: list[Recording]) -> None:
    columns = []
    for period in periods:
        rates_by_host = compute_all_rates(servers, period)
        total = sum_rates(rates_by_host)
        cut_rates = sorted(rates["cluster_cut"] for rates in rates_by_host.values())
        columns.append(
            {"Cuts": format_number(cut_rates[len(cut_rates) // 2])}
            | {label: format_number(total[name]) for label, name in COUNTERS.items()}
        )
    print_columns("Per second, on all servers", periods, columns)


def print_sizes(periods: list[Period], servers: list[Recording]) -> None:
    columns = [
        {
            label: format_spread({host.name: host.find_peak(gauge, start_time, end_time) / 1e9 for host in servers})
            for label, gauge in SIZES.items()
        }
        for _, start_time, end_time in periods
    ]
    print_columns("Peak GB per server, as median; 90%; largest", periods, columns)


def compute_finish_seconds(host: Recording, start_time: float, end_time: float) -> float:
    intervals = [item for item in host.intervals if item.end_time > start_time and item.start_time < end_time]
    used = list(accumulate(item.growth.get("process.user", 0) for item in intervals))
    finish_times = (item.end_time for item, seconds in zip(intervals, used) if seconds >= FINISHED_CPU_SHARE * used[-1])
    return min(next(finish_times, end_time), end_time) - start_time


def print_long_jobs(jobs: list[tuple[str, str, Event]], servers: list[Recording], schedule: Schedule) -> None:
    order_count = ORDERS_PER_CUSTOMER * schedule.customers + schedule.best_seller_orders
    core_count = sum(host.core_count for host in servers)
    rows = []
    for name, kind, event in jobs:
        start_time, end_time = event["start_time"], event["time"]
        least_seconds = LEAST_MICROS_PER_ORDER.get(kind, 0) * order_count / 1e6 / core_count
        rows.append(
            [
                name,
                "succeeded" if event["exit_code"] == 0 else f"FAILED with exit code {event['exit_code']}",
                format_number(end_time - start_time),
                format_number(least_seconds) if least_seconds else "",
                format_spread({host.name: compute_finish_seconds(host, start_time, end_time) for host in servers}),
            ]
        )
    print_table("Long jobs, in seconds", ["Job", "Result", "Took", "Least", "Servers done: half; 90%; last"], rows)
