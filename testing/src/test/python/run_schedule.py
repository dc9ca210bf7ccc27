"""Runs the fault test on five local nodes with a long schedule. docs/guarantees.md lists the requirements."""
import argparse
import contextlib
import os
import subprocess
import sys
from pathlib import Path
from typing import Callable, NamedTuple

from commands import run_command
from isolated_cluster import NODE_COUNT, Node, enter_private_namespaces, format_url, remove_cluster, start_cluster
from schedules import FaultInjector
from table_clients import TableClients


class Schedule(NamedTuple):
    seed: int
    list_faults: Callable
    recording_seconds: int
    operations_per_second: int


SCHEDULES = {
    "machines": Schedule(7301, FaultInjector.list_machine_faults, 560, 20_000),
    "signals": Schedule(9137, FaultInjector.list_signal_faults, 490, 3_000),
}
LOAD_EXTENSION_SECONDS = 140


def run_schedule(schedule, checkout, output_directory, cleanup):
    """Returns whether every check passed."""
    launcher = checkout / "bin/lockstep"
    cpus = sorted(os.sched_getaffinity(0))
    nodes = [Node(node_id, cpus[node_id], launcher, output_directory) for node_id in range(NODE_COUNT)]
    cleanup.callback(remove_cluster, nodes)
    start_cluster(nodes)
    run_command(launcher, "bench", "load", "--customers=14000", "--best-seller-orders=300000")

    def start_client(*command, **options):
        process = subprocess.Popen(["taskset", "-c", ",".join(map(str, cpus[NODE_COUNT:])), *command], **options)
        cleanup.callback(process.kill)
        return process

    load_seconds = schedule.recording_seconds + LOAD_EXTENSION_SECONDS
    load = start_client(
        launcher,
        *f"bench run --rate={schedule.operations_per_second} --duration={load_seconds} --warmup=0".split(),
        *"--customers=14000 --threads=2 --skip-verify".split(),
        stdout=cleanup.enter_context((output_directory / "bench.log").open("w")),
        stderr=subprocess.STDOUT,
    )
    table_clients = TableClients(nodes, schedule.seed)
    cleanup.callback(table_clients.stop_event.set)
    java = run_command(checkout / "bin/find-jdk").strip() + "/bin/java"
    class_path = f"{checkout}/testing/target/classes:{checkout}/cli/target/lockstep.jar"
    fault_test = [java, "-cp", class_path, "io.lockstep.testing.faults.FaultTestCommand"]
    history_path = output_directory / "history.jsonl"
    options = [f"--url={format_url(nodes)}", f"--duration={schedule.recording_seconds}", f"--seed={schedule.seed}"]
    recorder = start_client(*fault_test, "record", *options, history_path, stdout=subprocess.PIPE, text=True)
    if not any(line.startswith("Recording") for line in recorder.stdout):
        raise RuntimeError(f"the recorder exited with code {recorder.wait()}")

    injector = FaultInjector(nodes, schedule.seed)
    injector.run_schedule(schedule.list_faults(injector))
    results = {"recorder": recorder.wait() == 0}
    injector.log_event("the recording has ended")
    results["load"] = load.wait() == 0
    results["tables"] = table_clients.finish_clients()
    results["verify"] = subprocess.call([launcher, "verify"]) == 0
    results["history"] = subprocess.call([*fault_test, "check", history_path]) == 0
    injector.require_running_nodes()
    injector.log_event(f"passed: {results}")
    return all(results.values())


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("schedule", choices=SCHEDULES)
    parser.add_argument("output_directory", type=Path, help="a new directory for the disks, the logs and the history")
    parser.add_argument("--checkout", type=Path, default=Path(__file__).resolve().parents[4], help="the build to test")
    arguments = parser.parse_args()
    if len(os.sched_getaffinity(0)) <= NODE_COUNT:
        parser.error(f"the nodes and the clients need at least {NODE_COUNT + 1} cores")
    enter_private_namespaces()
    output_directory = arguments.output_directory.resolve()
    output_directory.mkdir(parents=True)
    os.environ["LOCKSTEP_SKIP_BUILD"] = "1"
    with contextlib.ExitStack() as cleanup:
        schedule = SCHEDULES[arguments.schedule]
        return 0 if run_schedule(schedule, arguments.checkout.resolve(), output_directory, cleanup) else 1


if __name__ == "__main__":
    sys.exit(main())
