"""Prints, as Markdown, where the time of a run went."""

import json
import re
import subprocess
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from history import print_history
from machine_tables import print_activity, print_cores, print_long_jobs, print_sizes, print_stages
from recordings import Event, Recording, read_recordings
from sampler import INTERVAL_SECONDS
from schedule import Schedule, Step, parse_schedule
from tables import format_spread, print_table

MEASURES = ("order_history", "write", "token_read", "visibility", "probe")
HALF_CUT_INTERVAL_MILLIS = 3


@dataclass(frozen=True)
class Traffic:
    """The merged result of all generators in one step."""

    step: Step
    start_time: float
    merged: dict[str, Any]
    verdict: str
    reports_by_generator: dict[str, dict[str, Any]]

    @property
    def end_time(self) -> float:
        return self.start_time + self.step.seconds


def merge_traffic(
    step: Step, event: Event, generators: list[Recording], launcher: Path, round_trip_millis: float
) -> Traffic | None:
    file_name = f"step-{event['step_index']}.json"
    paths = {host.name: host.directory / file_name for host in generators if (host.directory / file_name).exists()}
    if not paths:
        return None
    merged_path = generators[0].directory / f"merged-{file_name}"
    command = [launcher, "bench", "merge", f"--round-trip-ms={round_trip_millis}", f"--output={merged_path}"]
    output = subprocess.run([*command, *paths.values()], stdout=subprocess.PIPE, text=True).stdout
    merged = json.loads(merged_path.read_text())
    verdict = re.sub(r"^limits:? ", "", output.splitlines()[-1])
    if merged["violation_count"]:
        verdict = f"WRONG ANSWERS: {merged['violations'][0]}"
    reports = {name: json.loads(path.read_text()) for name, path in paths.items()}
    return Traffic(step, event["start_time"] + step.warmup, merged, verdict, reports)


def format_window(window: dict[str, Any]) -> list[str]:
    latencies = (window["latencies"].get(measure) for measure in MEASURES)
    return [
        f"{window['reads_per_second']:,.0f}",
        f"{window['writes_per_second']:,.0f}",
        *(f"{latency['p50_millis']:.1f} / {latency['p99_millis']:.0f}" if latency else "" for latency in latencies),
        ", ".join(f"{count:,} x {state}" for state, count in window["error_counts"].items()) or "0",
    ]


def print_requests(traffics: list[Traffic], round_trip_millis: float) -> None:
    least = [round_trip_millis, 2 * round_trip_millis] + [3 * round_trip_millis + HALF_CUT_INTERVAL_MILLIS] * 2
    print_table(
        "Requests, p50 / p99 in ms. The least time is one round trip for a page, two for a write, and three and half"
        " a cut interval until a write is read",
        ["Step", "Reads/s", "Writes/s", *MEASURES, "Errors", "Limits"],
        [["*Least*", "", "", *(f"*{millis:.1f}*" for millis in [*least, round_trip_millis]), "", ""]]
        + [[traffic.step.name, *format_window(traffic.merged["total"]), traffic.verdict] for traffic in traffics],
    )


def print_generators(traffics: list[Traffic], generators: list[Recording]) -> None:
    def format_p99(traffic: Traffic, measure: str) -> str:
        latencies = {name: report["total"]["latencies"] for name, report in traffic.reports_by_generator.items()}
        return format_spread({name: row[measure]["p99_millis"] for name, row in latencies.items() if measure in row})

    def format_cpu_share(traffic: Traffic, states: Iterable[str]) -> str:
        shares = {}
        for host in generators:
            rates = host.compute_rates(traffic.start_time, traffic.end_time)
            shares[host.name] = 100 * sum(rates[f"cpu.{state}"] for state in states) / host.core_count
        return format_spread(shares)

    print_table(
        "Generators: median; 90%; worst",
        ["Step", "Reports", "order_history p99", "write p99", "probe p99", "CPU busy, %", "CPU stolen, %"],
        [
            [
                traffic.step.name,
                f"{len(traffic.reports_by_generator)} of {len(generators)}",
                *(format_p99(traffic, measure) for measure in ("order_history", "write", "probe")),
                format_cpu_share(traffic, ("user", "system", "irq", "softirq")),
                format_cpu_share(traffic, ("steal",)),
            ]
            for traffic in traffics
        ],
    )


def describe_event(host: Recording, event: Event) -> str | None:
    match event["kind"]:
        case "fault":
            return f"{event['action']} {host.name} for {event['seconds']} s"
        case "restart" | "host":
            return f"{host.name} starts"
        case "ready":
            return f"{host.name} is ready after {event['seconds']:.0f} s"
    return None


def print_windows(traffic: Traffic, servers: list[Recording]) -> None:
    rows = []
    for index, window in enumerate(traffic.merged["windows"]):
        start_time = traffic.start_time + index * traffic.step.window
        descriptions = (
            describe_event(host, event)
            for host in servers
            for event in host.events
            if start_time <= event["time"] < start_time + traffic.step.window
        )
        longest_millis = window["latencies"].get("write", {}).get("max_millis", 0)
        events = "; ".join(filter(None, descriptions))
        rows.append([str(index * traffic.step.window), *format_window(window), f"{longest_millis:.0f}", events])
    header = ["Second", "Reads/s", "Writes/s", *MEASURES, "Errors", "Longest write", "Events"]
    print_table(f"The windows of {traffic.step.name}", header, rows)


def print_setup(schedule: Schedule, run: Event, servers: list[Recording]) -> None:
    fsyncs = {host.name: host.list_events("disk")[0]["fsync_millis"] for host in servers}
    print(
        f"{len(servers)} servers with {sum(host.core_count for host in servers)} cores,"
        f" and {run['generator_count']} generators."
        f" The round trip is {run['round_trip_millis']:.2f} ms, and an fsync takes {format_spread(fsyncs)} ms"
        f" (median; 90%; worst). Data: `{' '.join(schedule.list_size_options())}`."
        f" Nodes: `{schedule.node_options}`. Generators: `{schedule.client_options}`."
    )


def print_report(directories: list[Path], launcher: Path, prints_all_windows: bool) -> bool:
    """Returns whether every step has succeeded, on every generator, and held its limits."""
    recordings = read_recordings(directories)
    servers = [host for host in recordings if host.role == "server"]
    generators = [host for host in recordings if host.role == "generator"]
    if not servers or not generators or not generators[0].list_events("run"):
        raise SystemExit(f"{' '.join(map(str, directories))} lacks the output of the servers or the first generator")
    run = generators[0].list_events("run")[0]
    schedule = parse_schedule(run["schedule"])
    finished = [(schedule.steps[event["step_index"]], event) for event in generators[0].list_events("step")]
    traffics = [
        traffic
        for step, event in finished
        if step.kind == "traffic"
        and (traffic := merge_traffic(step, event, generators, launcher, run["round_trip_millis"]))
    ]
    jobs = [(step.name, step.kind, event) for step, event in finished if step.kind in ("load", "verify")]
    jobs += [
        (f"SQL of {schedule.steps[event['step_index']].name}", "sql", event)
        for event in generators[0].list_events("sql")
    ]
    periods = [(traffic.step.name, traffic.start_time, traffic.end_time) for traffic in traffics]

    print_setup(schedule, run, servers)
    print_requests(traffics, run["round_trip_millis"])
    print_generators(traffics, generators)
    print_stages(periods, servers)
    job_periods = [(name, event["start_time"], event["time"]) for name, _, event in jobs]
    print_cores(periods + [period for period in job_periods if period[2] - period[1] >= INTERVAL_SECONDS], servers)
    print_activity(periods, servers)
    print_long_jobs(jobs, servers, schedule)
    print_sizes(periods + job_periods, servers)
    for traffic in traffics:
        if prints_all_windows or traffic.step.faults or traffic.step.slow_seconds:
            print_windows(traffic, servers)
    histories = generators[0].list_events("history")
    for event in histories:
        print_history(schedule.steps[event["step_index"]].name, event, generators[0].directory, servers)
    return (
        len(finished) == len(schedule.steps)
        and all(event["exit_code"] == 0 for *_, event in [*finished, *jobs])
        and all(event["exit_code"] == 0 for event in histories)
        and all(
            traffic.verdict == "held" and len(traffic.reports_by_generator) == run["generator_count"]
            for traffic in traffics
        )
    )
