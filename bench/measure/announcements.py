"""Keeps the hosts in step. Each has the whole schedule, and the first generator tells them when each step starts."""

import json
import threading
import time
import urllib.parse
from collections.abc import Iterator
from dataclasses import asdict, dataclass
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from hosts import HTTP, Context

POLL_SECONDS = 20
UNREACHABLE_TIMEOUT_SECONDS = 600

# A generator waits up to 20 s for its last answers.
GENERATOR_TIMEOUT_SECONDS = 45


@dataclass(frozen=True)
class Announcement:
    """A `step_index` past the last step ends the run. `start_time` is the Unix time at which the warm-up begins."""

    step_index: int
    start_time: int = 0
    projector_node_id: int = 0


class Announcer(ThreadingHTTPServer):
    request_queue_size = 1024

    def __init__(self, port: int) -> None:
        super().__init__(("", port), AnnouncementHandler)
        self.condition = threading.Condition()
        self.announcement = Announcement(-1)
        self.finished_steps_by_generator: dict[str, int] = {}
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def announce(self, announcement: Announcement) -> None:
        with self.condition:
            self.announcement = announcement
            self.condition.notify_all()

    def wait_for_generators(self, generator_count: int) -> None:
        """Waits until that many generators have finished the current step, but not for one that has failed."""
        with self.condition:
            self.condition.wait_for(
                lambda: list(self.finished_steps_by_generator.values()).count(self.announcement.step_index)
                >= generator_count,
                GENERATOR_TIMEOUT_SECONDS,
            )

    def wait_for_step_after(self, step_index: int, generator: str | None) -> Announcement:
        with self.condition:
            if generator is not None:
                self.finished_steps_by_generator[generator] = step_index
                self.condition.notify_all()
            self.condition.wait_for(lambda: self.announcement.step_index > step_index, POLL_SECONDS)
            return self.announcement


class AnnouncementHandler(BaseHTTPRequestHandler):
    server: Announcer

    def do_GET(self) -> None:
        query = dict(urllib.parse.parse_qsl(urllib.parse.urlsplit(self.path).query))
        announcement = self.server.wait_for_step_after(int(query.get("after", -1)), query.get("generator"))
        self.send_response(200)
        self.end_headers()
        self.wfile.write(json.dumps(asdict(announcement)).encode())

    def log_message(self, format: str, *arguments: object) -> None:
        pass


def follow_announcements(context: Context, generator_index: int | None = None) -> Iterator[Announcement]:
    """Yields each step from the current one on, so a host that restarts joins the run again."""
    step_index = -1
    contact_time = time.monotonic()
    while time.monotonic() - contact_time < UNREACHABLE_TIMEOUT_SECONDS:
        query = f"after={step_index}" + ("" if generator_index is None else f"&generator={generator_index}")
        try:
            with HTTP.open(f"http://{context.generators[0]}/?{query}", timeout=POLL_SECONDS + 5) as response:
                announcement = Announcement(**json.load(response))
        except OSError:
            time.sleep(0.5)
            continue
        if announcement.step_index >= len(context.schedule.steps):
            return
        if announcement.step_index > step_index:
            step_index = announcement.step_index
            yield announcement
        contact_time = time.monotonic()
    raise SystemExit(f"{context.generators[0]} has not answered for {UNREACHABLE_TIMEOUT_SECONDS} s")
