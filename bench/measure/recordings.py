"""Reads the output directories of a run."""

import json
import zlib
from collections import defaultdict
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from typing import Any

Event = dict[str, Any]
Rates = defaultdict[str, float]

GZIP_WINDOW_BITS = 31


@dataclass(frozen=True)
class Interval:
    """How much each counter has grown between two samples, and the metrics of the second."""

    start_time: float
    end_time: float
    growth: dict[str, float]
    values: dict[str, float]


@dataclass(frozen=True)
class Recording:
    """What one host has recorded."""

    directory: Path
    role: str
    index: int
    core_count: int
    events: list[Event]
    intervals: list[Interval]

    @property
    def name(self) -> str:
        return f"{self.role} {self.index}"

    def list_events(self, kind: str) -> list[Event]:
        return [event for event in self.events if event["kind"] == kind]

    def list_intervals(self, start_time: float, end_time: float) -> list[Interval]:
        """Returns those that lie mostly in that time."""
        return [item for item in self.intervals if start_time <= (item.start_time + item.end_time) / 2 <= end_time]

    def find_peak(self, gauge: str, start_time: float, end_time: float) -> float:
        return max((item.values.get(gauge, 0) for item in self.list_intervals(start_time, end_time)), default=0)

    def compute_rates(self, start_time: float, end_time: float) -> Rates:
        """Returns the growth per second of each counter."""
        selected = self.list_intervals(start_time, end_time)
        seconds = sum(interval.end_time - interval.start_time for interval in selected)
        rates: Rates = defaultdict(float)
        for interval in selected:
            for name, growth in interval.growth.items():
                rates[name] += growth / seconds
        return rates


def read_intervals(path: Path) -> list[Interval]:
    """The file ends wherever its writer was killed. A counter that a sample lacks has kept its value."""
    lines = zlib.decompressobj(GZIP_WINDOW_BITS).decompress(path.read_bytes()).split(b"\n")[:-1]
    samples = [json.loads(line) for line in lines]
    intervals = []
    previous: dict[str, float] = {}
    for first, second in pairwise(samples):
        previous = previous | first["process"] if first["pid"] == second["pid"] else {}
        baseline = previous | first["machine"]
        counters = second["machine"] | second["process"]
        growth = {name: value - baseline.get(name, 0) for name, value in counters.items()}
        intervals.append(Interval(first["time"], second["time"], growth, second["process"]))
    return intervals


def read_recordings(directories: list[Path]) -> list[Recording]:
    recordings = []
    for path in {path for directory in directories for path in directory.rglob("events.jsonl")}:
        events = [json.loads(line) for line in path.read_text().splitlines()]
        intervals = [interval for file in sorted(path.parent.glob("samples-*")) for interval in read_intervals(file)]
        host = events[0]
        recordings.append(Recording(path.parent, host["role"], host["index"], host["core_count"], events, intervals))
    return sorted(recordings, key=lambda recording: (recording.role, recording.index))


def compute_mean_millis(rates: Rates, timer: str, labels: str = "") -> float | None:
    count = rates[f"{timer}_seconds_count{labels}"]
    return 1000 * rates[f"{timer}_seconds_sum{labels}"] / count if count > 0 else None
