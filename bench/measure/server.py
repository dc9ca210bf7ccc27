"""The part of a server: it runs one node, and applies the faults and the noise of the schedule to it."""

import os
import random
import shlex
import shutil
import signal
import subprocess
import threading
import time
from pathlib import Path

from announcements import Announcement, follow_announcements
from faults import FIELDS_BY_ACTION, FaultLibrary
from hosts import Context, sleep_until
from sampler import Counters, measure_fsync_millis, start_sampler
from schedule import PROJECTOR_NODE, Fault, Step

ZONE_COUNT = 3
READY_POLL_SECONDS = 0.25

# The shares are the CPU time that shared virtual machines lost to their hosts. The length of a stall is an assumption.
TYPICAL_STALL_SHARE = 0.1
SLOW_STALL_SHARE = 0.45
NODES_PER_SLOW_NODE = 6
MEAN_STALL_SECONDS = 0.005
MAX_STALL_SECONDS = 0.05
THROTTLED_STALL_SHARE = 0.5


class Node:
    def __init__(self, context: Context, node_id: int, data_directory: Path) -> None:
        self.context = context
        self.node_id = node_id
        self.host = context.servers[node_id]
        self.data_directory = data_directory
        self.stalled_seconds = 0.0
        self.pause_count = 0
        self.pause_lock = threading.Lock()
        self.fault_library = FaultLibrary(context.output_directory) if context.schedule.needs_fault_library() else None
        if node_id == 0:
            data_directory.mkdir(parents=True, exist_ok=True)
            (data_directory / "create-cluster").touch()
        self.start_process()

    def start_process(self) -> None:
        servers = self.context.servers
        command = [
            str(self.context.launcher),
            "node",
            f"--node-id={self.node_id}",
            f"--data-dir={self.data_directory}",
            f"--zone=zone-{self.node_id % ZONE_COUNT}",
            "--listen=0.0.0.0",
            f"--advertise={self.host.name}",
            f"--sql-port={self.host.port}",
            f"--peer-port={self.host.peer_port}",
            f"--http-port={self.host.http_port}",
            f"--seeds={self.context.format_seeds()}",
            f"--initial-nodes={len(servers)}",
            "--allow-plaintext-clients",
            *shlex.split(self.context.schedule.node_options),
        ]
        environment = {**os.environ, **(self.fault_library.get_environment() if self.fault_library else {})}
        with (self.context.output_directory / "node.log").open("a") as log:
            self.process = subprocess.Popen(command, stdout=log, stderr=log, stdin=subprocess.DEVNULL, env=environment)
        self.stalled_seconds = 0
        threading.Thread(target=self.record_readiness, args=(self.process,), daemon=True).start()

    def record_readiness(self, process: subprocess.Popen[bytes]) -> None:
        start_time = time.time()
        while process.poll() is None:
            if self.host.is_ready():
                self.context.record_event("ready", seconds=time.time() - start_time)
                return
            time.sleep(READY_POLL_SECONDS)

    def stop_process(self, signal_number: int) -> None:
        self.process.send_signal(signal_number)
        self.process.wait()

    def read_counters(self) -> tuple[int | None, Counters]:
        if self.process.poll() is not None:
            return None, {}
        disk_bytes = shutil.disk_usage(self.data_directory.parent).used
        own_counters = {"stalled_seconds": self.stalled_seconds, "disk_used_bytes": disk_bytes}
        return self.process.pid, self.host.fetch_metrics() | own_counters

    def pause_process(self, seconds: float) -> None:
        """Pauses may overlap."""
        with self.pause_lock:
            self.pause_count += 1
            self.process.send_signal(signal.SIGSTOP)
        start = time.monotonic()
        time.sleep(seconds)
        with self.pause_lock:
            self.pause_count -= 1
            if self.pause_count == 0:
                self.process.send_signal(signal.SIGCONT)
                self.stalled_seconds += time.monotonic() - start

    def stall_repeatedly(self, share: float, end_time: float) -> None:
        generator = random.Random(f"{self.context.schedule.seed} {self.node_id} {share}")
        while time.time() < end_time:
            time.sleep(generator.expovariate(share / (1 - share) / MEAN_STALL_SECONDS))
            self.pause_process(min(generator.expovariate(1 / MEAN_STALL_SECONDS), MAX_STALL_SECONDS))

    def add_noise(self, start_time: float, end_time: float) -> None:
        node_count = len(self.context.servers)
        generator = random.Random(self.context.schedule.seed)
        is_slow = self.node_id in generator.sample(range(node_count), node_count // NODES_PER_SLOW_NODE)
        sleep_until(start_time)
        self.stall_repeatedly(SLOW_STALL_SHARE if is_slow else TYPICAL_STALL_SHARE, end_time)

    def apply_fault(self, fault: Fault, start_time: float) -> None:
        sleep_until(start_time)
        self.context.record_event("fault", action=fault.action, seconds=fault.seconds)
        if fault.action == "pause":
            self.pause_process(fault.seconds)
        elif fault.action == "throttle":
            self.stall_repeatedly(THROTTLED_STALL_SHARE, start_time + fault.seconds)
        elif self.fault_library and fault.action in FIELDS_BY_ACTION:
            self.fault_library.apply_fault(fault.action, fault.seconds)
        else:
            self.stop_process(signal.SIGTERM if fault.action == "stop" else signal.SIGKILL)
            if fault.action == "wipe":
                shutil.rmtree(self.data_directory)
            sleep_until(start_time + fault.seconds)
            self.context.record_event("restart")
            self.start_process()

    def start_step(self, step: Step, announcement: Announcement) -> None:
        measured_time = announcement.start_time + step.warmup_seconds
        if step.noise:
            arguments = (announcement.start_time, measured_time + step.seconds)
            threading.Thread(target=self.add_noise, args=arguments, daemon=True).start()
        for fault in step.faults + list_rotating_faults(step, len(self.context.servers)):
            node_id = announcement.projector_node_id if fault.node == PROJECTOR_NODE else fault.node
            # A host that has restarted does not repeat the faults of the step.
            if node_id == self.node_id and measured_time + fault.at >= time.time():
                threading.Thread(target=self.apply_fault, args=(fault, measured_time + fault.at), daemon=True).start()


def list_rotating_faults(step: Step, node_count: int) -> list[Fault]:
    """Throttles another sixth of the nodes in each period of `step.slow_seconds`."""
    if step.slow_seconds is None:
        return []
    node_ids = random.Random(step.name).sample(range(node_count), node_count)
    slow_count = max(1, node_count // NODES_PER_SLOW_NODE)
    return [
        Fault(
            "throttle",
            node_ids[(period * slow_count + index) % node_count],
            at,
            min(step.slow_seconds, step.seconds - at),
        )
        for period, at in enumerate(range(0, step.seconds, step.slow_seconds))
        for index in range(slow_count)
    ]


def run_server(context: Context, node_id: int, data_directory: Path, runs_until_stopped: bool) -> None:
    data_directory.mkdir(parents=True, exist_ok=True)
    context.record_event("disk", fsync_millis=measure_fsync_millis(data_directory))
    node = Node(context, node_id, data_directory / f"node-{node_id}")
    try:
        start_sampler(context.output_directory, node.read_counters)
        while runs_until_stopped:
            signal.pause()
        for announcement in follow_announcements(context):
            node.start_step(context.schedule.steps[announcement.step_index], announcement)
    finally:
        node.stop_process(signal.SIGKILL)
