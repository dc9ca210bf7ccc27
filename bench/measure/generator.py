"""The part of a load generator. The first one also leads the run: it starts each step, runs SQL and verifies."""

import math
import os
import shlex
import subprocess
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, nullcontext
from dataclasses import asdict

from announcements import Announcement, Announcer, follow_announcements
from history import create_command, get_history_path
from hosts import Context, Host, sleep_until
from sampler import INTERVAL_SECONDS, Counters, measure_round_trip_millis, start_sampler
from schedule import Step

READY_TIMEOUT_SECONDS = 600
GATEWAY_TIMEOUT_SECONDS = 60
LOAD_CONNECTIONS_PER_SERVER = 4
MAX_LOAD_PROCESSES = 16


class Generator:
    def __init__(self, context: Context, generator_index: int) -> None:
        self.context = context
        self.generator_index = generator_index
        self.processes: list[subprocess.Popen[bytes]] = []
        self.lockstep_pid: int | None = None
        self.url = context.format_url()

    def read_counters(self) -> tuple[int | None, Counters]:
        return self.lockstep_pid, {}

    def start_command(self, step_index: int, command: list[str]) -> subprocess.Popen[bytes]:
        environment = {**os.environ, "LOCKSTEP_URL": self.url}
        with (self.context.output_directory / f"step-{step_index}.log").open("a") as log:
            process = subprocess.Popen(command, stdout=log, stderr=log, stdin=subprocess.DEVNULL, env=environment)
        self.processes.append(process)
        return process

    def run_lockstep(self, step_index: int, arguments: list[str]) -> int:
        process = self.start_command(step_index, [str(self.context.launcher), *arguments])
        self.lockstep_pid = process.pid
        return process.wait()

    def run_sql(self, step_index: int, sql: str, start_time: float) -> int:
        sleep_until(start_time)
        command = ["bash", "-c", 'exec psql --no-psqlrc --command="$0" "$LOCKSTEP_URL"', sql]
        exit_code = self.start_command(step_index, command).wait()
        self.context.record_event("sql", step_index=step_index, start_time=start_time, exit_code=exit_code)
        return exit_code

    @contextmanager
    def run_gateway(self, step_index: int, options: str) -> Iterator[None]:
        """Sends the commands that start meanwhile through a gateway on this machine, on the two ports after the generator's."""
        host = Host("127.0.0.1", self.context.generators[self.generator_index].port)
        sql_host = Host(host.name, host.port + 1)
        process = self.start_command(
            step_index,
            [str(self.context.launcher), "gateway", f"--seeds={self.context.format_seeds()}"]
            + [f"--sql-port={sql_host.port}", f"--http-port={host.http_port}", *shlex.split(options)],
        )
        try:
            deadline = time.monotonic() + GATEWAY_TIMEOUT_SECONDS
            while process.poll() is None and time.monotonic() < deadline and not host.is_ready():
                time.sleep(0.2)
            # With a single host, the benchmark would discover the servers and connect to them.
            self.url = self.context.format_url([sql_host, sql_host])
            yield
        finally:
            self.url = self.context.format_url()
            process.terminate()
            process.wait()

    @contextmanager
    def record_history(self, step: Step, announcement: Announcement) -> Iterator[None]:
        step_index, start_time, launcher = announcement.step_index, announcement.start_time, self.context.launcher
        path = str(get_history_path(self.context.output_directory, step_index))
        seconds = math.ceil(start_time + step.warmup + step.seconds - time.time())
        options = [f"--clients={step.history_clients}", f"--duration={seconds}", "--skip-admin"]
        recorder = self.start_command(step_index, create_command(launcher, "record", *options, path))
        yield
        checker = create_command(launcher, "check", "--skip-admin", path)
        exit_code = recorder.wait() or self.start_command(step_index, checker).wait()
        self.context.record_event("history", step_index=step_index, start_time=start_time, exit_code=exit_code)

    def send_traffic(self, step: Step, announcement: Announcement) -> int:
        if step.gateway_options is None:
            return self.run_benchmark(step, announcement)
        with self.run_gateway(announcement.step_index, step.gateway_options):
            return self.run_benchmark(step, announcement)

    def run_benchmark(self, step: Step, announcement: Announcement) -> int:
        schedule = self.context.schedule
        report_path = self.context.output_directory / f"step-{announcement.step_index}.json"
        exit_code = self.run_lockstep(
            announcement.step_index,
            ["bench", "run", "--skip-verify", "--probe", *schedule.list_size_options()]
            + shlex.split(schedule.client_options if step.client_options is None else step.client_options)
            + [
                f"--rate={schedule.rate * step.rate_share / len(self.context.generators)}",
                f"--warmup={step.warmup}",
                f"--duration={step.seconds}",
                f"--window={step.window}",
                f"--seed={schedule.seed * len(schedule.steps) + announcement.step_index}",
                f"--process-index={self.generator_index}",
                f"--start-at={announcement.start_time}",
                f"--output={report_path}",
            ],
        )
        report_path.with_suffix(".html").unlink(missing_ok=True)
        return exit_code

    def load_data(self, step_index: int) -> int:
        schedule = self.context.schedule
        process_count = min(len(self.context.generators), MAX_LOAD_PROCESSES)
        connection_count = LOAD_CONNECTIONS_PER_SERVER * len(self.context.servers)
        return self.run_lockstep(
            step_index,
            ["bench", "load", *schedule.list_size_options(), *shlex.split(schedule.load_options)]
            + [
                f"--best-seller-orders={schedule.best_seller_orders}",
                f"--connections={math.ceil(connection_count / process_count)}",
                f"--seed={schedule.seed}",
                *(
                    [f"--process-count={process_count}", f"--process-index={self.generator_index}"]
                    if process_count > 1
                    else []
                ),
            ],
        )

    def lead_step(self, step: Step, announcement: Announcement) -> int:
        step_index = announcement.step_index
        if step.kind == "traffic":
            arguments = (step_index, step.sql, announcement.start_time + step.warmup)
            statement = threading.Thread(target=self.run_sql, args=arguments, daemon=True)
            if step.sql:
                statement.start()
            with self.record_history(step, announcement) if step.history_clients else nullcontext():
                exit_code = self.send_traffic(step, announcement)
            if step.sql:
                statement.join()
            return exit_code
        sleep_until(announcement.start_time)
        if step.kind == "load":
            return self.load_data(step_index)
        if step.kind == "verify":
            return self.run_lockstep(step_index, ["verify"])
        return self.run_sql(step_index, step.sql or "", announcement.start_time)

    def lead_run(self) -> None:
        context = self.context
        announcer = Announcer(context.generators[0].port)
        try:
            self.wait_for_servers()
            round_trip_millis = measure_round_trip_millis(context.servers)
            context.record_event(
                "run",
                schedule=asdict(context.schedule),
                generator_count=len(context.generators),
                round_trip_millis=round_trip_millis,
            )
            for step_index, step in enumerate(context.schedule.steps):
                announcer.wait_for_generators(len(context.generators) - 1)
                announcement = self.create_announcement(step_index, step)
                announcer.announce(announcement)
                print(f"{time.strftime('%X')} step {step_index}: {step.name}", flush=True)
                exit_code = self.lead_step(step, announcement)
                context.record_event("step", **asdict(announcement), exit_code=exit_code)
                if exit_code != 0 and step.kind == "load":
                    raise SystemExit(f"the load failed; see step-{step_index}.log in {context.output_directory}")
            announcer.wait_for_generators(len(context.generators) - 1)
            time.sleep(INTERVAL_SECONDS)
        finally:
            announcer.announce(Announcement(len(context.schedule.steps)))
            # Lets the hosts fetch that announcement.
            time.sleep(2)

    def create_announcement(self, step_index: int, step: Step) -> Announcement:
        servers = self.context.servers if step.faults else []
        state_sizes = [server.fetch_metrics().get("projector_cache_bytes", 0) for server in servers] or [0]
        delay_seconds = self.context.schedule.connect_seconds if step.kind == "traffic" else 0
        return Announcement(step_index, math.ceil(time.time() + delay_seconds), state_sizes.index(max(state_sizes)))

    def wait_for_servers(self) -> None:
        deadline = time.monotonic() + READY_TIMEOUT_SECONDS
        for server in self.context.servers:
            while not server.is_ready():
                if time.monotonic() > deadline:
                    raise SystemExit(f"{server} is not ready after {READY_TIMEOUT_SECONDS} s; see its node.log")
                time.sleep(0.5)

    def follow_run(self) -> None:
        for announcement in follow_announcements(self.context, self.generator_index):
            step = self.context.schedule.steps[announcement.step_index]
            if step.kind == "traffic":
                self.send_traffic(step, announcement)
            elif step.kind == "load" and self.generator_index < MAX_LOAD_PROCESSES:
                self.load_data(announcement.step_index)


def run_generator(context: Context, generator_index: int) -> None:
    generator = Generator(context, generator_index)
    start_sampler(context.output_directory, generator.read_counters)
    try:
        if generator_index == 0:
            generator.lead_run()
        else:
            generator.follow_run()
    finally:
        for process in generator.processes:
            process.kill()
