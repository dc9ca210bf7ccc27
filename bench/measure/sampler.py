"""Records the cumulative counters of a host and of its Lockstep process, and measures its disk and links."""

import gzip
import json
import os
import re
import socket
import statistics
import tempfile
import threading
import time
from collections.abc import Callable
from pathlib import Path

from hosts import Host

INTERVAL_SECONDS = 5
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
SECTOR_BYTES = 512
MAX_TIMED_LINKS = 24

Counters = dict[str, float]


def read_machine_counters() -> Counters:
    """Covers the CPUs that this process may use. The disks and the network are those of the whole machine."""
    cpu_names = {f"cpu{cpu}" for cpu in os.sched_getaffinity(0)}
    cpus = [fields for fields in map(str.split, read_lines("/proc/stat")) if fields[0] in cpu_names]
    counters = {
        f"cpu.{state}": sum(int(fields[index + 1]) for fields in cpus) / TICKS_PER_SECOND
        for index, state in enumerate(CPU_STATES)
    }
    disks = [
        fields
        for fields in map(str.split, read_lines("/proc/diskstats"))
        if re.fullmatch(r"x?[vs]d[a-z]|nvme\d+n\d+", fields[2])
    ]
    counters["disk.read_bytes"] = sum(int(fields[5]) for fields in disks) * SECTOR_BYTES
    counters["disk.written_bytes"] = sum(int(fields[9]) for fields in disks) * SECTOR_BYTES
    tcp_names, tcp_values = (line.split() for line in read_lines("/proc/net/snmp") if line.startswith("Tcp:"))
    counters["network.retransmissions"] = int(tcp_values[tcp_names.index("RetransSegs")])
    return counters | read_network_counters()


def read_network_counters() -> Counters:
    """Covers the interface that has sent and received the most packets, since a tunnel repeats them on another."""
    rows = [line.replace(":", " ").split() for line in read_lines("/proc/net/dev")[2:]]
    fields = max([row for row in rows if row[0] != "lo"] or rows, key=lambda row: int(row[2]) + int(row[10]))
    return {"network.packets": int(fields[2]) + int(fields[10]), "network.bytes": int(fields[1]) + int(fields[9])}


def read_process_counters(pid: int) -> Counters:
    """Returns seconds of CPU time, and of waiting for a CPU. Only event loops are listed one by one."""
    counters: Counters = {}
    try:
        _, counters["process.user"], counters["process.system"] = read_task_times(Path(f"/proc/{pid}"))
        for task in Path(f"/proc/{pid}/task").iterdir():
            try:
                name, user_seconds, system_seconds = read_task_times(task)
                # A native thread has the name of the loop that started it, which is listed first.
                if re.fullmatch(r"loop-\d+", name) and f"busy.{name}" not in counters:
                    counters[f"busy.{name}"] = user_seconds + system_seconds
                    counters[f"runnable.{name}"] = int((task / "schedstat").read_text().split()[1]) / 1e9
            except OSError:
                continue
    except OSError:
        pass
    return counters


def read_task_times(directory: Path) -> tuple[str, float, float]:
    name, fields = (directory / "stat").read_text().split("(", 1)[1].rsplit(")", 1)
    user_ticks, system_ticks = fields.split()[11:13]
    return name, int(user_ticks) / TICKS_PER_SECOND, int(system_ticks) / TICKS_PER_SECOND


def read_lines(path: str) -> list[str]:
    return Path(path).read_text().splitlines()


def start_sampler(output_directory: Path, read_process: Callable[[], tuple[int | None, Counters]]) -> None:
    """`read_process` returns the id of the current Lockstep process, and further counters of it."""

    def sample_forever() -> None:
        with gzip.open(output_directory / f"samples-{time.time_ns()}.jsonl.gz", "wt") as output:
            while True:
                sample_time, machine = time.time(), read_machine_counters()
                pid, counters = read_process()
                process = counters | (read_process_counters(pid) if pid else {})
                sample = {"time": sample_time, "pid": pid, "machine": machine, "process": process}
                output.write(json.dumps(sample, separators=(",", ":")) + "\n")
                output.flush()
                time.sleep(INTERVAL_SECONDS - time.time() % INTERVAL_SECONDS)

    threading.Thread(target=sample_forever, daemon=True).start()


def measure_median_millis(call: Callable[[], object], count: int) -> float:
    durations = []
    for _ in range(count):
        start = time.perf_counter()
        call()
        durations.append(1000 * (time.perf_counter() - start))
    return statistics.median(durations)


def measure_fsync_millis(directory: Path) -> float:
    with tempfile.TemporaryFile(dir=directory) as file:

        def sync_block() -> None:
            os.pwrite(file.fileno(), bytes(4096), 0)
            os.fdatasync(file.fileno())

        return measure_median_millis(sync_block, 100)


def measure_round_trip_millis(servers: list[Host]) -> float:
    """Returns the median time of a TCP handshake with the servers."""
    addresses = [(socket.gethostbyname(server.name), server.http_port) for server in servers[:MAX_TIMED_LINKS]]
    return statistics.median(
        measure_median_millis(lambda: socket.create_connection(address, timeout=10).close(), 9) for address in addresses
    )
