"""Runs the fault test's clients beside a step. They use any node, and record every answer for the checkers."""

import json
import subprocess
from pathlib import Path
from typing import Any

from recordings import Event, Recording
from tables import print_table

SUCCESS = "00000"

# Covers the return of the node.
SECONDS_AFTER_FAULT = 15


def create_command(launcher: Path, *arguments: str) -> list[str]:
    root = launcher.resolve().parents[1]
    java_home = subprocess.check_output([root / "bin/find-jdk"], text=True).strip()
    class_path = f"{root}/testing/target/classes:{root}/cli/target/lockstep.jar"
    return [f"{java_home}/bin/java", "-cp", class_path, "io.lockstep.testing.faults.FaultTestCommand", *arguments]


def get_history_path(directory: Path, step_index: int) -> Path:
    return directory / f"history-{step_index}.jsonl"


def read_write_calls(path: Path) -> list[dict[str, Any]]:
    """Omits the writes that are meant to fail."""
    with path.open() as lines:
        operations = map(json.loads, lines)
        return [item["call"] for item in operations if item["type"] == "Write" and item["mode"] != "MISSING_TARGET"]


def summarize_calls(calls: list[dict[str, Any]]) -> list[str]:
    longest_micros = max((call["endMicros"] - call["startMicros"] for call in calls), default=0)
    failed_states = [call["sqlState"] for call in calls if call["sqlState"] != SUCCESS]
    failures = ", ".join(f"{failed_states.count(state)} x {state}" for state in sorted(set(failed_states)))
    return [f"{len(calls):,}", f"{longest_micros / 1000:.0f}", failures or "0"]


def print_history(step_name: str, event: Event, directory: Path, servers: list[Recording]) -> None:
    path = get_history_path(directory, event["step_index"])
    calls = read_write_calls(path) if path.exists() else []
    faults = [(fault["time"], host, fault) for host in servers for fault in host.list_events("fault")]
    rows = []
    for start_time, host, fault in sorted(faults, key=lambda item: item[0]):
        if event["start_time"] <= start_time <= event["time"]:
            end_time = start_time + fault["seconds"] + SECONDS_AFTER_FAULT
            during = [call for call in calls if start_time <= call["endMicros"] / 1e6 <= end_time]
            rows.append(
                [
                    f"{fault['action']} {host.name}",
                    *summarize_calls([call for call in during if call["hostIndex"] != host.index]),
                    *summarize_calls([call for call in during if call["hostIndex"] == host.index]),
                ]
            )
    verdict = "passed every checker" if event["exit_code"] == 0 else f"FAILED; see step-{event['step_index']}.log"
    print_table(
        f"The history of {step_name} {verdict}. Its writes until {SECONDS_AFTER_FAULT} s after each fault",
        ["Fault", "Through other nodes", "Longest, ms", "Failed", "Through that node", "Longest, ms", "Failed"],
        rows,
    )
