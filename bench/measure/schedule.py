"""Reads a schedule: the data set, the options of nodes and generators, and the steps of a run."""

import tomllib
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from faults import FIELDS_BY_ACTION

STEP_KINDS = ("load", "traffic", "sql", "verify")
FAULT_ACTIONS = ("kill", "wipe", "stop", "pause", "throttle", *FIELDS_BY_ACTION)

# Selects the node that has the most projector state when the step begins.
PROJECTOR_NODE = "projector"


@dataclass(frozen=True)
class Fault:
    """Applies `action` to `node` for `seconds`, from `at` seconds after the warm-up."""

    action: str
    node: int | str
    at: float
    seconds: float

    def __post_init__(self) -> None:
        if self.action not in FAULT_ACTIONS:
            raise ValueError(f"action must be one of {FAULT_ACTIONS}, not {self.action!r}")
        if not isinstance(self.node, int) and self.node != PROJECTOR_NODE:
            raise ValueError(f"node must be a node id or {PROJECTOR_NODE!r}, not {self.node!r}")


@dataclass(frozen=True)
class Step:
    name: str
    kind: str = "traffic"
    rate_share: float = 1
    warmup: int = 20
    seconds: int = 60
    window: int = 10
    client_options: str | None = None
    gateway_options: str | None = None
    noise: bool = False
    slow_seconds: int | None = None
    sql: str | None = None
    history_clients: int = 0
    faults: list[Fault] = field(default_factory=list)

    def __post_init__(self) -> None:
        if self.kind not in STEP_KINDS:
            raise ValueError(f"the kind of step {self.name!r} must be one of {STEP_KINDS}, not {self.kind!r}")
        if self.kind == "sql" and self.sql is None:
            raise ValueError(f"step {self.name!r} has no sql")

    @property
    def warmup_seconds(self) -> int:
        return self.warmup if self.kind == "traffic" else 0


@dataclass(frozen=True)
class Schedule:
    customers: int
    rate: float
    steps: list[Step]
    products: int | None = None
    best_seller_orders: int = 3_000_000
    node_options: str = ""
    load_options: str = ""
    client_options: str = ""
    connect_seconds: int = 10
    seed: int = 1

    def needs_fault_library(self) -> bool:
        return any(fault.action in FIELDS_BY_ACTION for step in self.steps for fault in step.faults)

    def list_size_options(self) -> list[str]:
        return [f"--customers={self.customers}", *([f"--products={self.products}"] if self.products else [])]


def parse_schedule(values: dict[str, Any]) -> Schedule:
    steps = [
        Step(**{**step, "faults": [Fault(**fault) for fault in step.get("faults", [])]})
        for step in values.get("steps", [])
    ]
    return Schedule(**{**values, "steps": steps})


def read_schedule(path: Path, overrides: list[str], step_names: list[str] | None) -> Schedule:
    """Each of `overrides` is a line of TOML. With `step_names`, only those steps run, in that order."""
    try:
        values = tomllib.loads(path.read_text(encoding="utf-8-sig")) | tomllib.loads("\n".join(overrides))
        if step_names:
            steps_by_name = {step["name"]: step for step in values["steps"]}
            values["steps"] = [steps_by_name[name] for name in step_names]
        return parse_schedule(values)
    except KeyError as error:
        raise SystemExit(f"cannot use the schedule {path}: it has no {error}")
    except (OSError, TypeError, ValueError) as error:
        raise SystemExit(f"cannot use the schedule {path}: {error}")
