"""The hosts of a run, and the context in which one of them runs its part."""

import json
import os
import re
import time
import urllib.parse
import urllib.request
from dataclasses import dataclass
from pathlib import Path

from schedule import Schedule

DEFAULT_PORT = 5433
HTTP_TIMEOUT_SECONDS = 2
SEED_COUNT = 3

# The hosts of a run reach each other directly, whatever proxy the environment names.
HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))


@dataclass(frozen=True)
class Host:
    """A server uses `port` for SQL and the next two for peers and HTTP. The first generator announces steps on it."""

    name: str
    port: int

    def __str__(self) -> str:
        return f"{self.name}:{self.port}"

    @property
    def peer_port(self) -> int:
        return self.port + 1

    @property
    def http_port(self) -> int:
        return self.port + 2

    def fetch_page(self, path: str) -> str | None:
        """Returns None unless the node answers with status 200."""
        try:
            with HTTP.open(f"http://{self.name}:{self.http_port}{path}", timeout=HTTP_TIMEOUT_SECONDS) as response:
                return response.read().decode()
        except OSError:
            return None

    def is_ready(self) -> bool:
        return self.fetch_page("/health/ready") is not None

    def fetch_metrics(self) -> dict[str, float]:
        """Returns the node's own metrics that are not 0, without the prefix of their names."""
        pairs = re.findall(r"^lockstep_(.+) ([-+.\dE]+)$", self.fetch_page("/metrics") or "", re.MULTILINE)
        return {name: float(value) for name, value in pairs if float(value) != 0}


def parse_hosts(text: str) -> list[Host]:
    """Parses a list such as `a,b:6000,db[0-23]`."""
    hosts = []
    for item in text.split(","):
        match = re.fullmatch(r"([^:\[]+)(?:\[(\d+)-(\d+)\]([^:]*))?(?::(\d+))?", item.strip())
        if not match:
            raise ValueError(f"{item!r} is not HOST, HOST:PORT or PREFIX[FIRST-LAST]")
        prefix, first, last, suffix, port = match.groups()
        names = [f"{prefix}{number}{suffix}" for number in range(int(first), int(last) + 1)] if first else [prefix]
        hosts += [Host(name, int(port or DEFAULT_PORT)) for name in names]
    return hosts


@dataclass(frozen=True)
class Context:
    schedule: Schedule
    servers: list[Host]
    generators: list[Host]
    launcher: Path
    output_directory: Path

    def format_seeds(self) -> str:
        return ",".join(
            f"{node_id}={host.name}:{host.peer_port}" for node_id, host in enumerate(self.servers[:SEED_COUNT])
        )

    def format_url(self, hosts: list[Host] | None = None) -> str:
        password = urllib.parse.quote(os.environ["LOCKSTEP_PASSWORD"], safe="")
        return f"postgresql://lockstep:{password}@{','.join(map(str, hosts or self.servers))}/lockstep?sslmode=disable"

    def record_event(self, kind: str, **fields: object) -> None:
        with (self.output_directory / "events.jsonl").open("a") as events:
            events.write(json.dumps({"kind": kind, "time": time.time(), **fields}) + "\n")


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0, unix_time - time.time()))
