"""Runs a schedule of load, faults and checks on a cluster, and prints where the time went. See docs/measuring.md."""

import argparse
import os
import signal
import sys
from pathlib import Path

from generator import run_generator
from hosts import Context, parse_hosts
from local import run_locally
from report import print_report
from schedule import read_schedule
from server import run_server


def parse_options() -> argparse.Namespace:
    common = argparse.ArgumentParser(add_help=False)
    launcher = Path(__file__).resolve().parents[2] / "bin/lockstep"
    common.add_argument("--launcher", type=Path, default=launcher, help="bin/lockstep of the build to measure")
    run = argparse.ArgumentParser(add_help=False, parents=[common])
    run.add_argument("schedule", type=Path, help="a TOML file, such as those in bench/schedules")
    run.add_argument("--output", type=Path, required=True, help="each host writes a directory in this one")
    run.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="overrides a key of the schedule")
    run.add_argument("--steps", metavar="NAME,...", help="run only these steps, in this order")
    reporting = argparse.ArgumentParser(add_help=False)
    reporting.add_argument("--windows", action="store_true", help="list the windows of every step")

    parser = argparse.ArgumentParser(prog="bench/measure", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    host = commands.add_parser("host", parents=[run], help="run the part of one host; start it on each")
    host.add_argument("--name", type=parse_hosts, required=True, help="this host, as it appears in one of the lists")
    host.add_argument("--servers", type=parse_hosts, required=True, help="such as a,b:6000,db[0-23]")
    host.add_argument("--generators", type=parse_hosts, required=True, help="the first one leads the run")
    host.add_argument("--data-dir", type=Path, required=True, help="a later run continues with the data in it")
    host.add_argument("--until-stopped", action="store_true", help="a server outlives the run, and applies no faults")
    local = commands.add_parser("local", parents=[run, reporting], help="run all parts on this machine, and report")
    local.add_argument("--nodes", type=int, default=12)
    local.add_argument("--cores-per-node", type=int, default=2)
    local.add_argument("--round-trip-ms", type=float, default=0, help="delays every packet by half of this")
    local.add_argument("--relay-cores", type=int, default=3, help="for that delay; the generator gets the rest")
    local.add_argument("--share-cores", action="store_true", help="use each core several times; times mean little")
    local.add_argument("--data-dir", default="/dev/shm", help="nodes that share a disk stall each other")
    report = commands.add_parser("report", parents=[common, reporting], help="report on the collected outputs")
    report.add_argument("directories", type=Path, nargs="+", help="searched recursively")
    return parser.parse_args()


def run_host(options: argparse.Namespace) -> None:
    schedule = read_schedule(options.schedule, options.set, options.steps and options.steps.split(","))
    for variable in ("LOCKSTEP_PASSWORD", "LOCKSTEP_CLUSTER_SECRET"):
        if variable not in os.environ:
            raise SystemExit(f"set {variable}, to the same value on every host")
    host = options.name[0]
    role, hosts = ("server", options.servers) if host in options.servers else ("generator", options.generators)
    if host not in hosts:
        raise SystemExit(f"--name {host} is neither in --servers nor in --generators")
    index = hosts.index(host)
    output_directory = options.output / f"{role}-{index}"
    # A server may restart during a run, and then continues its output.
    if role == "generator" and output_directory.exists():
        raise SystemExit(f"{output_directory} holds an earlier run; choose another --output")
    output_directory.mkdir(parents=True, exist_ok=True)
    context = Context(schedule, options.servers, options.generators, options.launcher, output_directory)
    context.record_event("host", role=role, index=index, core_count=len(os.sched_getaffinity(0)))
    if role == "server":
        run_server(context, index, options.data_dir, options.until_stopped)
    else:
        run_generator(context, index)


def main() -> None:
    options = parse_options()
    # Unwinds the stack, which stops the child processes.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    if options.command == "host":
        run_host(options)
        return
    if options.command == "local":
        read_schedule(options.schedule, options.set, options.steps and options.steps.split(","))
        if any(options.output.glob("*/events.jsonl")):
            raise SystemExit(f"{options.output} holds an earlier run; choose another --output")
        arguments = [str(options.schedule), f"--output={options.output}", f"--launcher={options.launcher}"]
        arguments += [f"--set={override}" for override in options.set]
        run_locally(options, arguments + ([f"--steps={options.steps}"] if options.steps else []))
    directories = options.directories if options.command == "report" else [options.output]
    sys.exit(0 if print_report(directories, options.launcher, options.windows) else 1)


main()
