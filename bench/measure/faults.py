"""Gives a node process faults of its disk and its network, through the preloaded library faults.c."""

import os
import struct
import subprocess
import time
from pathlib import Path

SLOW_SYNC_MICROS = 100_000
LOSS_PERCENT = 5

# The offset of a field of `struct faults`, and its value during the fault.
FIELDS_BY_ACTION = {
    "hang_disk": (0, 1),
    "slow_disk": (4, SLOW_SYNC_MICROS),
    "lose_packets": (8, LOSS_PERCENT),
    "isolate": (8, 100),
}
STRUCT_BYTES = 12


class FaultLibrary:
    def __init__(self, directory: Path) -> None:
        """Compiles the library into `directory`."""
        self.library = directory.resolve() / "faults.so"
        self.state_file = directory.resolve() / "faults.state"
        self.state_file.write_bytes(bytes(STRUCT_BYTES))
        source = Path(__file__).with_suffix(".c")
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-pthread", "-o", self.library, source, "-ldl"], check=True)

    def get_environment(self) -> dict[str, str]:
        return {"LD_PRELOAD": str(self.library), "LOCKSTEP_FAULT_FILE": str(self.state_file)}

    def apply_fault(self, action: str, seconds: float) -> None:
        offset, value = FIELDS_BY_ACTION[action]
        with self.state_file.open("r+b") as file:
            os.pwrite(file.fileno(), struct.pack("i", value), offset)
            time.sleep(seconds)
            os.pwrite(file.fileno(), struct.pack("i", 0), offset)
