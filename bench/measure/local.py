"""Runs every host's part as a process of this machine, on cores of its own, in a private network namespace."""

import argparse
import os
import secrets
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

NAMESPACE_MARKER = "LOCKSTEP_MEASURE_IS_ISOLATED"
FIRST_PORT = 5433
PORTS_PER_HOST = 3
POLL_SECONDS = 0.2

# The relay returns each packet for the far address with its two addresses swapped, after half a round trip.
DEVICE, NEAR_ADDRESS, FAR_ADDRESS = "delay0", "192.0.2.1", "192.0.2.2"


def enter_network_namespace() -> None:
    """Restarts this program where its ports and devices reach no other program."""
    if NAMESPACE_MARKER not in os.environ:
        command = ["unshare", "--map-root-user", "--net", sys.executable, *sys.argv]
        os.execvpe(command[0], command, {**os.environ, NAMESPACE_MARKER: "1"})
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def start_pinned(stack: ExitStack, cpus: list[int], command: list[str], **options: int) -> subprocess.Popen[bytes]:
    process = stack.enter_context(subprocess.Popen(["taskset", "-c", ",".join(map(str, cpus)), *command], **options))
    stack.callback(process.terminate)
    return process


def start_relay(stack: ExitStack, cpus: list[int], round_trip_millis: float) -> None:
    commands = [
        f"tuntap add dev {DEVICE} mode tun multi_queue",
        f"address add {NEAR_ADDRESS}/24 dev {DEVICE}",
        f"link set {DEVICE} mtu 60000 txqueuelen 20000 up",
    ]
    subprocess.run(["ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)
    directory = Path(__file__).resolve().parent
    java_home = subprocess.check_output([directory.parents[1] / "bin/find-jdk"], text=True).strip()
    command = [f"{java_home}/bin/java", "--enable-native-access=ALL-UNNAMED", str(directory / "DelayRelay.java")]
    arguments = [DEVICE, str(len(cpus)), str(round(500_000 * round_trip_millis))]
    relay = start_pinned(stack, cpus, command + arguments, stdout=subprocess.PIPE)
    if relay.stdout is None or not relay.stdout.readline():
        raise SystemExit("the relay that delays packets did not start")


def run_locally(options: argparse.Namespace, common_arguments: list[str]) -> None:
    enter_network_namespace()
    cpus = sorted(os.sched_getaffinity(0))
    server_cpu_count = options.nodes * options.cores_per_node
    relay_cpu_count = options.relay_cores if options.round_trip_ms else 0
    if not options.share_cores and len(cpus) <= server_cpu_count + relay_cpu_count:
        raise SystemExit(f"the run needs over {server_cpu_count + relay_cpu_count} cores, but has {len(cpus)}")
    address = FAR_ADDRESS if options.round_trip_ms else "127.0.0.1"
    hosts = [f"{address}:{FIRST_PORT + PORTS_PER_HOST * index}" for index in range(options.nodes + 1)]
    os.environ.update(LOCKSTEP_PASSWORD=secrets.token_hex(), LOCKSTEP_CLUSTER_SECRET=secrets.token_hex())

    def take_cpus(count: int) -> list[int]:
        if options.share_cores:
            cpus.extend(cpus[:count])
        taken, cpus[:] = cpus[:count], cpus[count:]
        return taken

    with ExitStack() as stack:
        data_directory = stack.enter_context(tempfile.TemporaryDirectory(dir=options.data_dir))
        command = [sys.executable, sys.argv[0], "host", *common_arguments, f"--data-dir={data_directory}"]
        command += [f"--servers={','.join(hosts[:-1])}", f"--generators={hosts[-1]}"]
        if relay_cpu_count:
            start_relay(stack, take_cpus(relay_cpu_count), options.round_trip_ms)
        parts = [
            start_pinned(stack, take_cpus(options.cores_per_node), [*command, f"--name={host}"]) for host in hosts[:-1]
        ]
        parts.append(start_pinned(stack, cpus, [*command, f"--name={hosts[-1]}"]))
        while parts[-1].poll() is None and not any(part.poll() for part in parts):
            time.sleep(POLL_SECONDS)
        if any(part.poll() for part in parts):
            raise SystemExit(f"the run failed; the logs are in {options.output}")
